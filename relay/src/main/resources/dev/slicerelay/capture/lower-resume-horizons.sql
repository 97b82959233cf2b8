UPDATE slicerelay.office_pause SET resume_horizon = latest.number
FROM (SELECT max(number) FROM slicerelay.horizon) latest(number) WHERE resume_horizon > latest.number
