-- The objects that DROP SCHEMA slicerelay CASCADE would remove although init did not create them.
WITH member AS (
    SELECT classid, objid FROM pg_depend
    WHERE refclassid = 'pg_namespace'::regclass AND refobjid = 'slicerelay'::regnamespace AND deptype = 'n'
)
SELECT pg_describe_object(classid, objid, 0) FROM member
WHERE obj_description(objid, classid::regclass::name) IS DISTINCT FROM 'Created by slicerelay init'
UNION
SELECT pg_describe_object(classid, objid, objsubid) FROM pg_depend
WHERE (refclassid, refobjid) IN (TABLE member) AND deptype = 'n' AND classid <> 'pg_trigger'::regclass
    AND (pg_identify_object_as_address(classid, objid, objsubid)).object_names[1] <> 'slicerelay'
ORDER BY 1
