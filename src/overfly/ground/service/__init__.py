"""The calls that analysts and operators can make at any control site."""
