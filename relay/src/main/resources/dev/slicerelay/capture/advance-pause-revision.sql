UPDATE slicerelay.installation SET pause_revision = pause_revision + 1;
