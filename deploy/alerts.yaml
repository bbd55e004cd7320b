# Prometheus alert rules for Overfly. docs/alerts.md says how to install them, and what to do about each.
# They expect one scrape job for each fleet, whose name begins with "overfly", and a clock that runs in real time.
groups:
  - name: overfly
    rules:
      - alert: OverflyNoLeader
        expr: max by (job) (overfly_leader) == 0 or max by (job) (up{job=~"overfly.*"}) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No control site leads, so no job is admitted, repaired or delivered.
          runbook: docs/alerts.md#overflynoleader

      - alert: OverflySiteDown
        expr: up{job=~"overfly.*"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The control site {{ $labels.instance }} cannot be scraped."
          runbook: docs/alerts.md#overflysitedown

      - alert: OverflyTelemetryOverdue
        expr: max by (job) (overfly_telemetry_overdue_seconds) > 1200
        labels: {severity: page}
        annotations:
          summary: "No satellite has been heard, though a report was due {{ $value | humanizeDuration }} ago."
          runbook: docs/alerts.md#overflytelemetryoverdue

      - alert: OverflyManyNodesDown
        expr: max by (job) (overfly_nodes_down / overfly_nodes) > 0.2
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the nodes are down."
          runbook: docs/alerts.md#overflymanynodesdown

      - alert: OverflyJobsLate
        expr: max by (job) (overfly_jobs_late) / max by (job) (overfly_jobs_under_way) > 0.1
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the jobs under way miss their deadline."
          runbook: docs/alerts.md#overflyjobslate

      - alert: OverflyJobsSetBack
        expr: max by (job) (overfly_jobs_set_back) / max by (job) (overfly_jobs_under_way) > 0.5
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Failures have set back {{ $value | humanizePercentage }} of the jobs under way."
          runbook: docs/alerts.md#overflyjobssetback

      - alert: OverflyLonePieces
        expr: max by (job) (overfly_lone_piece_age_seconds) > 3600
        labels: {severity: ticket}
        annotations:
          summary: "Some job data has had one holder for {{ $value | humanizeDuration }}, so one more failure may lose it."
          runbook: docs/alerts.md#overflylonepieces

      - alert: OverflyProductsShortOfACopy
        expr: max by (job) (overfly_products_short_of_a_copy) > 0 or min by (job) (overfly_has_share) == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Some products are not known to be at two sites, so losing one more disk may lose them.
          runbook: docs/alerts.md#overflyproductsshortofacopy

      - alert: OverflyProductsMissing
        expr: sum by (job) (overfly_products_missing) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} delivered products are at no site within reach."
          runbook: docs/alerts.md#overflyproductsmissing

      - alert: OverflyDiskFilling
        expr: overfly_disk_free_bytes / overfly_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} has only {{ $value | humanizePercentage }} free."
          runbook: docs/alerts.md#overflydiskfilling

      - alert: OverflyDiskFull
        expr: max by (job) (overfly_disks_full) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: A control site's disk is full, and every new job is refused.
          runbook: docs/alerts.md#overflydiskfull

      - alert: OverflyStoreFailing
        expr: max by (job) (overfly_store_failing) == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The object store fails, or deletions there have stopped. `overfly status` says which, and what to do.
          runbook: docs/alerts.md#overflystorefailing

      - alert: OverflyBackupOld
        expr: max by (job) (overfly_backup_age_seconds) > 26 * 3600
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "There has been no backup for {{ $value | humanizeDuration }}."
          runbook: docs/alerts.md#overflybackupold

      - alert: OverflyElementsOld
        expr: max by (job) (overfly_elements_age_seconds) > 4 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A satellite's elements are {{ $value | humanizeDuration }} old."
          runbook: docs/alerts.md#overflyelementsold

      - alert: OverflySatelliteDecayed
        expr: max by (job) (overfly_satellites_decayed) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "By their elements, {{ $value }} satellites have come down, and get no contacts."
          runbook: docs/alerts.md#overflysatellitedecayed

      - alert: OverflyAdmissionPaused
        expr: max by (job) (overfly_admission_paused) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Admission has been paused for an hour, and every new job is refused.
          runbook: docs/alerts.md#overflyadmissionpaused
