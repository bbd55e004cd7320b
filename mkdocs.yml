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
  - Using it:
      - docs/tutorial.md
      - docs/analysts.md
      - docs/reference.md
      - docs/console.md
      - docs/explaining.md
      - docs/studies.md
      - docs/extending.md
  - Running it:
      - docs/operations.md
      - docs/orbits.md
      - docs/storage.md
      - docs/schedules.md
      - docs/alerts.md
      - docs/security.md
  - How it works:
      - docs/architecture.md
      - docs/promises.md
      - docs/wire.md
      - docs/glossary.md
      - journal/README.md
  - Developing it:
      - CONTRIBUTING.md
      - benchmarks/README.md
      - CHANGELOG.md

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
      nav_section_title: API reference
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
