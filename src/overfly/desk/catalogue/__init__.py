"""The catalogue of products: a STAC API over an index that each desk builds from its site's records and archive."""
