"""What adds no contact to a plan does not keep the plan from being read."""

import pytest

from overfly.interchange import csv_plan, ion

CSV, ION = "a,b,start_s,end_s,mbps\nx,y,0,60,1\n", "a contact +0 +60 1 2 1000\na range +0 +60 1 2 1\n"


@pytest.mark.parametrize(
    ("form", "plan", "more"),
    [
        (csv_plan, CSV, "x,y,90,90,1"),
        (ion, ION, "b contact\nb range\nn"),
        (ion, ION, "a contact +0 +0 1 2 1000\na range +0 +0 1 2 5"),
        (ion, ION, "a contact +70 +80 1 2 0"),
    ],
)
def test_a_line_that_adds_no_contact_changes_nothing(form, plan, more):
    assert form.read(plan + more, "plan", None) == form.read(plan, "plan", None)
