-- Format argument: an expression that normalizes office_id. The parameter is an array of ids, as hexadecimal bytes in the database's encoding.
SELECT bytes, office_id, %s FROM unnest(?::text[]) bytes, convert_from(decode(bytes, 'hex'), getdatabaseencoding()) office_id
