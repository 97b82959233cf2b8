SELECT EXISTS (SELECT FROM slicerelay.office_pause WHERE resume_horizon > (SELECT max(number) FROM slicerelay.horizon))
