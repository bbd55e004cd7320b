"""Stage 3: routes for job data across the contact graph, on the link time and storage that are left."""
