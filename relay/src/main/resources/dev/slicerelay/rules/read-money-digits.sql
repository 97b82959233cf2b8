-- The fractional digits of money under the lc_monetary that this session had before session-settings.sql.
SELECT set_config(name, reset_val, true), scale(0::money::numeric), set_config(name, setting, true)
FROM pg_settings WHERE name = 'lc_monetary'
