SELECT number, load_digest_delta, rules_versions,
       :office_id = ANY (existing_offices) AS office_exists,
       coalesce(versions, '{}') AS changed_versions,
       coalesce(digests, '{}') AS changed_digests
FROM fault_test.commit
LEFT JOIN (SELECT commit_number, array_agg(rules_version) AS versions, array_agg(digest) AS digests
           FROM fault_test.slice_change
           WHERE office_id = :office_id
           GROUP BY commit_number) change ON commit_number = number
ORDER BY number
