"""Switches for the designs on trial in journal/the-tail-under-churn.md."""

RISK = 0
SCORE = 1.0
SURVEY = 0.0
BLOCK = 0
SLACKW = 0.25
SLACKMUL = 0
RAIR = 1.0
RBREADTH = 1
SPARE = 0
SPARE_CAPS = 7
LONE = False
SECOND = 0
URISK = 1.0
UAIR = 0.5
UPROC = 0.0
UBREADTH = 1
RPROC = 0.0
SLOWP = 1.0
RPAT = 1.0
PERIODIC = 0
UPAT = 1.0
POLISH = 0
OPT = 0
QUICK = 3
