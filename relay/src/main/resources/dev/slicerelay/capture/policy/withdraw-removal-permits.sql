UPDATE slicerelay.office_pause SET exempt_horizon = -1, resume_horizon = latest.number
FROM (SELECT max(number) FROM slicerelay.horizon) latest(number) WHERE resume_horizon > latest.number
