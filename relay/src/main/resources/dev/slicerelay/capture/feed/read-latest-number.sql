SELECT max(number) FROM slicerelay.horizon
