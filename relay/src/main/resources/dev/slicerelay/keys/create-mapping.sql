PRAGMA journal_mode = OFF;
PRAGMA synchronous = OFF;
PRAGMA cache_size = -65536;
BEGIN;
CREATE TABLE previous_row (previous_key BLOB, key BLOB, content INTEGER);
CREATE TABLE next_row (previous_key BLOB, key BLOB, content INTEGER);
-- The old images of the records that have one reading count -1, and the new ones +1. So the sum for a row is its last version.
CREATE TABLE key_write (previous_key BLOB, key BLOB, count INTEGER);
CREATE TABLE content_write (previous_key BLOB, key BLOB, content INTEGER, count INTEGER);
-- Filled only if a rewrite may have changed either key. It has each reading of each record. An update is unchanged if it keeps
-- the previous key and the content.
CREATE TABLE written_version (previous_key BLOB, key BLOB, content INTEGER, count INTEGER, is_update INTEGER, is_unchanged INTEGER);
CREATE TABLE ambiguous_content (content INTEGER PRIMARY KEY);
-- Values that may have passed from one row to another.
CREATE TABLE moved_previous_key (previous_key BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE moved_key (key BLOB PRIMARY KEY) WITHOUT ROWID;
CREATE TABLE moved_content (content INTEGER PRIMARY KEY);
CREATE TABLE candidate (previous_key BLOB, key BLOB);
CREATE TABLE pair (previous_key BLOB PRIMARY KEY, key BLOB UNIQUE) WITHOUT ROWID;
