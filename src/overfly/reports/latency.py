"""Builds the HTML page that splits a running fleet's latency by cause and by customer, and says what binds."""

from collections.abc import Iterator, Sequence
from html import escape

from overfly.model.operations.latency import CAUSES, UNKNOWN, LatencyReport, Split
from overfly.model.operations.logbook import Extract
from overfly.model.operations.use import FULL_SHARE
from overfly.reports.report import document
from overfly.reports.status import unread, verdict
from overfly.reports.style import COLOURS
from overfly.reports.units import minutes

_HEADINGS = {
    "command": "admission",
    "access": "waiting for an overflight",
    "queue": "waiting for a processor",
    "work": "processing",
    "gathering": "moving data between steps",
    "downlink": "coming down",
    "repair": "repairs",
    UNKNOWN: "not recorded",
}
_CSS = """
figure { overflow-x: auto }
table { width: 100% }
th, td { padding: 3px 8px }
thead th { font-size: 13px; vertical-align: bottom; width: 7% }
thead th:first-child, thead th:last-child { width: 17%; min-width: 120px }
thead i { display: block; margin: 0 0 4px auto }
tbody th { overflow-wrap: anywhere }
td i { margin: 0; border-radius: 0 }
td:last-child { text-align: left; white-space: nowrap }
.plain thead th:last-child { width: 60%; text-align: left }
.plain td:last-child { white-space: normal }
.used { background: #345 } .busiest { background: #bcd }
""" + "".join(
    f".{cause} {{ background: {colour} }}" for cause, colour in zip(CAUSES, (*COLOURS, "#ccc"), strict=True)
)


def latency_page(report: LatencyReport, span: str, logbook: Extract | None = None) -> str:
    """Return the page. `span` says in words which time it covers. An analyst's has no `logbook`."""
    title, overall = "Overfly report: where the time went", report.overall
    body = [f"<h1>{title}</h1>"]
    fleet = list(_of_the_fleet(logbook)) if logbook else []
    if not overall.all.jobs:
        return document(title, [*body, f"<p>No job was delivered from {escape(span)}.</p>", *fleet], _CSS)
    causes = [cause for cause in CAUSES if cause != UNKNOWN or overall.all.spent_s[cause]]
    customers = [(name or "(first token)", its) for name, its in report.customers.items()]
    body += [
        f"<p>The jobs that were delivered from {escape(span)} {_verdict(overall.all)}<br>",
        f"The slowest tenth {_verdict(overall.slowest)}</p>",
        "<h2>By cause</h2>Times are mean minutes on the critical path, and add up to the latency.",
        _table([("All jobs", overall.all), ("The slowest tenth", overall.slowest)], causes),
        *fleet,
        "<h2>By customer</h2>Those whose jobs waited longest in sum come first.",
        '<a href="#slowest">Their slowest tenths</a> follow.',
        _table([(name, its.all) for name, its in customers], causes),
        '<h2 id="slowest">The slowest tenth of each customer\'s jobs</h2>',
        _table([(name, its.slowest) for name, its in customers], causes),
    ]
    return document(title, body, _CSS)


def _of_the_fleet(logbook: Extract) -> Iterator[str]:
    if logbook.use:
        yield f"<h2>What binds</h2><b>{verdict(logbook.use, logbook.binds)}</b>"
        yield f"A kind binds while it is the most used of those whose busiest tenth is {FULL_SHARE:.0%} reserved."
        rows = "".join(
            f"<tr><th>{escape(kind)}</th><td>{use.mean:.0%}</td><td>{use.busiest:.0%}</td>"
            f"<td>{use.bound:.0%}</td><td>"
            f'<i class="used" style="width:{use.mean:.1%}"></i>'
            f'<i class="busiest" style="width:{use.busiest - use.mean:.1%}"></i></td></tr>'
            for kind, use in logbook.use.items()
        )
        yield _plain_table(("", "used", "busiest tenth", "time binding", ""), rows)
    if logbook.refusals:
        yield "<h2>Refusals</h2>They are counted by whole hours."
        rows = "".join(
            f"<tr><th>{escape(it.cause.replace('_', ' '))}</th><td>{it.count:,}</td><td>{escape(it.reason)}</td></tr>"
            for it in logbook.refusals
        )
        yield _plain_table(("", "jobs", "the latest reason"), rows)
    if logbook.unread_sites:
        yield f"<p>{escape(unread(logbook.unread_sites))}</p>"


def _plain_table(headings: Sequence[str], rows: str) -> str:
    head = "".join(f"<th>{heading}</th>" for heading in headings)
    return f'<table class="plain"><thead><tr>{head}</tr></thead><tbody>{rows}</tbody></table>'


def _verdict(split: Split) -> str:
    cause = max(CAUSES, key=split.spent_s.__getitem__)
    largest = f"The largest part: <b>{_HEADINGS[cause]}</b>, {minutes(split.spent_s[cause])}."
    return f"took {minutes(split.wait_s)} on average. {largest}"


def _table(rows: Sequence[tuple[str, Split]], causes: Sequence[str]) -> str:
    longest_s = max(split.wait_s for _, split in rows) or 1
    head = "".join(f'<th><i class="{cause}"></i>{_HEADINGS[cause]}</th>' for cause in causes)
    lines = []
    for name, split in rows:
        cells = "".join(f"<td>{split.spent_s[cause] / 60:.1f}</td>" for cause in causes)
        bar = "".join(f'<i class="{c}" style="width:{split.spent_s[c] / longest_s:.1%}"></i>' for c in causes)
        totals = f"<td>{split.jobs:,}</td><td><b>{split.wait_s / 60:.1f}</b></td>"
        lines.append(f"<tr><th>{escape(name)}</th>{totals}{cells}<td>{bar}</td></tr>")
    return (
        f"<figure><table><thead><tr><th></th><th>jobs</th><th>latency</th>{head}<th></th></tr></thead>"
        f"<tbody>{''.join(lines)}</tbody></table></figure>"
    )
