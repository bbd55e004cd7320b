from benchmarks.main_job import slice_faults, slice_workload
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission


def test_a_slice_of_jobs_is_moved_to_the_start():
    day = [Submission(99, "early"), Submission(100, "first", cancel_at_s=130), Submission(200, "late")]
    assert list(slice_workload(day, 100, 200)) == [Submission(0, "first", cancel_at_s=30)]


def test_a_slice_starts_with_the_faults_that_hold_and_lifts_them_at_its_end():
    day = [
        Fault(10, "reboot", "over", for_s=90),
        Fault(20, "dropout", "down", for_s=100),
        Fault(30, "dropout", "gone"),
        Fault(40, "miss", "struck"),
        Fault(150, "dropout", "long", for_s=9000),
        Fault(160, "miss", "missing"),
        Fault(200, "reboot", "late", for_s=5),
    ]
    assert list(slice_faults(day, 100, 200)) == [
        Fault(0, "dropout", "down", for_s=20),
        Fault(0, "dropout", "gone"),
        Fault(50, "dropout", "long", for_s=50),
        Fault(60, "miss", "missing"),
    ]
