-- Relays read the credentials every second. A revocation from the future means that the clock was set back.
SELECT EXISTS (SELECT FROM slicerelay.revocation WHERE revoked_at BETWEEN now() - interval '5 seconds' AND clock_timestamp())
