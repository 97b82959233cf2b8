DELETE FROM slicerelay.exception_page;
DELETE FROM slicerelay.office_state;
DELETE FROM slicerelay.relay_state
