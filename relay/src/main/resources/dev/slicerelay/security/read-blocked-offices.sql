-- The offices that have a paused token, or a row and no token which receives rows. The last column is the first paused token beside such a token.
SELECT office_id, bool_or(is_paused), bool_or(office_exists),
    CASE WHEN NOT bool_and(is_paused OR is_suspended) THEN min(token_number) FILTER (WHERE is_paused) END
FROM {tokens} token
GROUP BY office_id HAVING bool_or(is_paused) OR bool_and(is_suspended) AND bool_or(office_exists) ORDER BY office_id
