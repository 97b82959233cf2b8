-- The columns of read-offices.sql, without those of tokens. The parameter is an array of keys.
SELECT office.*, false AS has_token, false AS is_suspended FROM timed_office office WHERE office_id = ANY (?::text[])
