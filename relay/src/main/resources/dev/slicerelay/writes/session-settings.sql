-- Triggers and functions see the database's own settings, except those that fix the text form of values.
RESET search_path;
RESET lc_monetary;
RESET row_security;
SET client_min_messages = warning;
-- A paused relay must not keep row locks from the source's other writers.
SET idle_in_transaction_session_timeout = '3s'
