# A change of type overwrote local references in SQLite

**Found by** an independent reviewer of the fixes (a model).

**Symptom.** Rates of 0.07, 0.19 and 0 became integers by `USING code * 100`. All local references became 0. A reference without an
equivalent, or one that a local constraint kept from being converted, lost its parent.

**Cause.** The conversion of local references applied a plain cast. A parent's unconverted value was read as a surrogate, which matched no
child.

**Fix.** No reference is converted if one would be rounded or is refused, or if two parents would become equal. The parents then keep their
values, and are retained. The surrogates of unique columns are bound as their original values.

**Test.** `OutdatedValueTest.localRowsKeepTheirValuesAndParentsIfTheyCannotBeConverted`.
