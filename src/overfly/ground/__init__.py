"""The logic of the ground stations and control sites: admission, job records, plan repair and product delivery."""
