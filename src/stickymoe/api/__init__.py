"""HTTP layer: the dialogue API and the admin API."""
