"""An analyst lists opportunities on a real fleet, whose orbits change and whose leader is killed, and orders one."""

import json
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

from overfly.client import Principal
from overfly.model.fleets.fleet_file import load_fleet
from tests.cluster.fleets import events, eventually, three_site_fleet
from tests.cluster.test_desk import assert_no_bugs, command, connect, kill, leader
from tests.cluster.test_up import up
from tests.new_orbits import omm_text, write_changing_fleet

AREA = "--bbox", "23.6,37.9,23.7,38", "--any-light"


def test_the_list_follows_new_orbits_outlasts_the_leader_and_its_entry_is_ordered(tmp_path: Path) -> None:
    file, _ = write_changing_fleet(tmp_path, three_site_fleet(tmp_path).read_text(), ())
    with up(file, data := tmp_path / "data") as fleet, connect(data) as operator:
        ada = "--data", data, "--token", operator.add_token(Principal("ada", "analyst"))
        opens = operator.epoch + timedelta(days=5)  # The clock cannot get there before the test has ordered.
        window = "--window", f"{opens.isoformat()}/{(opens + timedelta(days=1)).isoformat()}"

        def listed() -> list[dict[str, Any]]:
            return json.loads(command("opportunities", *AREA, *window, *ada, "--json"))["opportunities"]

        def ends(found: list[dict[str, Any]]) -> datetime:
            return datetime.fromisoformat(next(it["end"] for it in found if it["satellite"] == satellite))

        satellite = (before := listed())[4]["satellite"]
        (tmp_path / "new.json").write_text(omm_text(load_fleet(file).satellites, {satellite: -100}))
        operator.update_orbits(tmp_path / "new.json")
        kill(fleet, leader(data))
        after = eventually(lambda: (found := listed()) != before and found)
        assert 50 < (ends(after) - ends(before)).total_seconds() < 150

        chosen = next(it for it in after if it["satellite"] == satellite)
        command(
            "order", "mosaic", *AREA, "--opportunity", chosen["id"], "--key", "o", "--deadline", "1d", *ada
        )
        (part,) = eventually(lambda: (it := operator.order_status("o").parts)[0].status != "waiting" and it)
        tasks = eventually(lambda: operator.history(part.job).tasks)
        (capture,) = (task for task in tasks if task.op == "capture")
        taken = operator.epoch + timedelta(seconds=capture.start_s)
        assert capture.node == satellite
        assert datetime.fromisoformat(chosen["start"]) <= taken < datetime.fromisoformat(chosen["end"])

        assert "under way" in command("status", "o", *ada)
        assert "has no product" in command("link", "o", *ada, code=4)
        command("cancel", "o", *ada)
        assert "cancelled" in command("wait", "o", *ada, code=1)
        assert len(events(data, "elected")) > 1
    assert_no_bugs(data)
