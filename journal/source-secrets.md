# Hiding secrets from pg_read_all_data

## Problem

The source stores the relays' TLS key, the command secret and the console password. Their tables are granted to nobody, but a
member of `pg_read_all_data` needs no grant. With the key it can pose as a relay, and with the other two it can operate one.
It could also read, in the journal and the exception lists, rows that row-level security hides from it in the user's tables.

That role is also a usual way to run `pg_dump`, and a dump contains whatever its role can read.

## Options

Only the last was built. The statements about `pg_largeobject`, `pg_user_mapping`, `pg_statistic`, views and the options of
`pg_dump` were tried on PostgreSQL 15.

| Option | Result |
|---|---|
| A large object, or the options of a user mapping | The role reads their catalogs directly. |
| Encrypt with a key file or an environment variable | Every command would need a second secret besides `--source`. |
| Encrypt with the URL's password | Certificate, peer and token authentication have no stable password. A routine password change would lose the key that every office pins. |
| A table that is a member of an extension, which `pg_dump` omits | Needs an unrelated extension. Every dump would silently lack the key, so every restore would invalidate all tokens. |
| **Row-level security with no policy** | The role sees empty tables. Its plain `pg_dump` fails, and works with `--enable-row-security`. |

## Decision

No option hides the key from that role, leaves that role's unchanged `pg_dump` command working, and keeps the key in the
owner's dumps. Row-level security gives up the second, which fails with a clear error and is fixed by one option or by
`BYPASSRLS`. The alternatives fail silently, at the restore. `init` names the roles concerned. Physical backups and dumps
by the owner or a superuser are unaffected. Both kinds of dump were restored: one kept its token, and the other got a new key from `init`.

Row-level security alone left two ways in:

- `ANALYZE` stores sample values in `pg_statistic`, which the role can read. The columns now have a statistics target of 0.
- A view reads with its owner's rights, so the view `journal` is now `security_invoker`.

Row-level security does not apply to TOAST tables, ours or the user's. No secret is large enough to be stored in one, but change
records and exception lists above 2 kB were, including the short columns that the user's own table keeps inline. `STORAGE MAIN`
alone would only raise that size to 8 kB, so both are now stored in parts that fit a page. Only the records of tables with
row-level security are split, because the role can read the other tables anyway. The trigger's existing size test selects
that path, so a small row evaluates no additional expression.
