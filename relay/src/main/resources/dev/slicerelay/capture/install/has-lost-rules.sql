-- Whether a restore has brought back rules that a later init had replaced.
SELECT EXISTS (SELECT FROM slicerelay.installation, slicerelay.control_entry WHERE key = 'rules' AND rules <> value ->> 'text')
