# Saving the local values of removed rows

## Problem

A row that left a slice for a few seconds returned with NULL in its local columns. A foreign key that is dropped and added again does that, and so does a TRUNCATE and reload in two transactions.

## Options

| Option | Outcome |
|---|---|
| Retain the row | Rejected: a lost price list would stay visible because of one note. |
| A shadow table for each table | Rejected: each local `ALTER TABLE` and each migration would need a second one. |
| One JSON object per row | Rejected: SQLite's JSON holds no BLOB. |
| One table with a row per value | Chosen. SQLite keeps the storage class, and PostgreSQL the text form. Values never pass through the office's heap. |

Keys are normalized text, so a change from `integer` to `bigint`, `numeric` or `text` needs no rewrite. An entry names its key columns, so it never matches an equal value of another key.

## Wrong guesses

- Values were first restored by an UPDATE after the INSERT. A random test found, in 3 of 24 seeds, a trigger that refused that update. An identity column cannot be updated either. The checked path now puts the values in the INSERT, and updates only those that an insert trigger has replaced.
- PostgreSQL's catalog version ignored `ADD COLUMN`, so a running office would not have known of a new local column. It now covers the columns of replicated tables.

A default such as `current_date` is not compared with the value: a row that returns tomorrow would get another one.
