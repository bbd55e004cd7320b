from overfly.resources.timelines import BINS
from overfly.resources.window import Span, next_window


def test_a_long_window_that_will_do_is_kept_without_a_look_at_every_job() -> None:
    window, held = Span(0, 4 * BINS), iter([Span(0, 1), Span(3 * BINS, 3 * BINS + 1)])
    assert next_window(window, [Span(5, 2 * BINS)], held) == window
    assert len(list(held)) == 2
