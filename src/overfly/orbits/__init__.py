"""Orbit propagation, access windows, the fleet's contact plan, and earliest-arrival routes over its contacts."""
