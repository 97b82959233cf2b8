# A rules file from PowerShell or a web page was refused

**Found by** running `plan` on 33 variants of one rules file, and from reading.

**Symptom.** No variant was misread. No-break spaces in a predicate gave an error about an unknown column, and one after a key gave a YAML error that did not
name the invisible character. `rules show > rules.yaml` in Windows PowerShell writes UTF-16, which `init` refused.

**Cause.** The tokenizer took every non-ASCII character for a letter, and the file was decoded as UTF-8 only.

**Fix.** The YAML library's reader decodes the file by its byte order mark. Unicode spaces separate a predicate's tokens, and a YAML error names the line of
a no-break space. A literal in another Unicode normal form stays as it is, because PostgreSQL would compare it that way too.

**Test.** `RulesFileTest.readsFileWithByteOrderMark` and the test after it.
