-- The function by which citext compares: its mappings, whether it has a final sigma, and whether those describe it fully.
-- Turkish and Lithuanian under ICU also depend on combining marks. No character above U+1FFFF has a case.
SELECT (SELECT string_agg(chr(code) || lower(chr(code)), ' ' ORDER BY code)
        FROM generate_series(65, CASE name WHEN 'UTF8' THEN 131071 WHEN 'LATIN1' THEN 255 ELSE 127 END) code
        WHERE CASE WHEN code NOT BETWEEN 55296 AND 57343 THEN lower(chr(code)) <> chr(code) END),
    lower('A' || sigma) <> lower('A') || lower(sigma),
    (name IN ('UTF8', 'LATIN1') OR (SELECT datctype IN ('C', 'POSIX') AND datlocprovider = 'c' FROM pg_database WHERE datname = current_database()))
        AND lower('I' || dot_above) = lower('I') || dot_above
FROM getdatabaseencoding() name,
    chr(CASE name WHEN 'UTF8' THEN 931 ELSE 32 END) sigma,
    chr(CASE name WHEN 'UTF8' THEN 775 ELSE 32 END) dot_above
