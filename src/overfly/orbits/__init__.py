"""Orbit propagation, access windows, the standing contact plan, and earliest-arrival routes on that plan."""
