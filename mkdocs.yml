# `make docs` builds this site into build/site. It first links the repository's Markdown files into build/pages,
# in their own layout, so that a relative link works both here and in the source tree.
site_name: Overfly
site_description: Runs multi-step imaging jobs across a satellite fleet and gets the products to the ground fast
docs_dir: build/pages
site_dir: build/site
use_directory_urls: false
strict: true

validation:
  links:
    anchors: warn

nav:
  - Home: README.md
  - Start here:
      - docs/README.md
      - docs/tutorial.md
      - docs/concepts.md
      - docs/glossary.md
      - docs/promises.md
      - docs/limits.md
      - docs/known-issues.md
  - Analysts:
      - docs/analysts.md
      - docs/api.md
  - Operators:
      - docs/operations.md
      - docs/upgrading.md
      - docs/console.md
      - docs/alerts.md
      - docs/security.md
      - docs/schedules.md
      - docs/orbits.md
      - docs/storage.md
      - docs/recovery.md
  - Designers:
      - docs/studies.md
      - docs/extending.md
      - docs/wire.md
  - Reference:
      - docs/reference.md
      - reference/commands.md
      - reference/http-api.md
      - reference/fleet-file.md
      - reference/policy.md
      - reference/job-file.md
      - reference/study-file.md
      - reference/metrics.md
      - reference/events.md
  - Developers:
      - CONTRIBUTING.md
      - docs/architecture.md
      - tests/README.md
      - benchmarks/README.md
      - journal/README.md
      - CHANGELOG.md

hooks: [scripts/reference.py]

# The journal's index links to its entries.
not_in_nav: |
  /journal/
  /deploy/
  /examples/

theme:
  name: material
  font: false
  features: [navigation.tabs, navigation.indexes, navigation.prune, content.code.copy]

markdown_extensions:
  - toc:
      permalink: true
  - pymdownx.superfences:
      custom_fences:
        - name: mermaid
          class: mermaid
          format: !!python/name:pymdownx.superfences.fence_code_format

plugins:
  - search
  # One page for each module that is found, so the API reference follows the code when it moves.
  - api-autonav:
      modules: [src/overfly]
      nav_section_title: Python API
      api_root_uri: api
      nav_item_prefix: ""
  - mkdocstrings:
      handlers:
        python:
          paths: [src]
          options:
            filters: ["!^_"]
            members_order: source
            show_if_no_docstring: true
            show_signature_annotations: true
            show_source: false
