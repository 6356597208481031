"""What `scripts/test` runs, and how."""
