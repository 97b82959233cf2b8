-- The fractional digits of money under the lc_monetary that this session had before session-settings.sql, and where that was set.
SELECT scale(0::money::numeric) AS digits, origin.source, session_user AS role_name, set_config('lc_monetary', 'C', true)
FROM (SELECT set_config('lc_monetary', NULL, true) OFFSET 0) session_default(locale),
    LATERAL (SELECT source FROM pg_settings WHERE name = 'lc_monetary' AND setting = locale OFFSET 0) origin
