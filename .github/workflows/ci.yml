name: CI

on:
  push:
    branches: [main]
  pull_request:
  # New advisories appear without a commit of ours.
  schedule:
    - cron: "17 5 * * 1"

permissions:
  contents: read

env:
  CARGO_INCREMENTAL: 0
  RUSTUP_TOOLCHAIN: 1.95.0

jobs:
  test:
    if: github.event_name != 'schedule'
    runs-on: ubuntu-24.04
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
        with:
          # The tests of upgrades build the releases from the history.
          fetch-depth: 0
      - run: rustup toolchain install "$RUSTUP_TOOLCHAIN" --profile minimal --component rustfmt,clippy
      - uses: actions/cache@v4
        with:
          path: |
            ~/.cache/scatterback
            target/tools/cargo-*-[0-9]*
          key: tools-${{ hashFiles('scripts/install', 'journal/releases.md') }}
      # Ubuntu 24.04 otherwise denies the tests their namespaces.
      - run: sudo sysctl kernel.apparmor_restrict_unprivileged_userns=0
      - run: scripts/test
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: logs-of-failed-tests
          path: target/failed

  advisories:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install "$RUSTUP_TOOLCHAIN" --profile minimal
      - run: cargo install --locked cargo-deny --version 0.22.3
      - run: cargo deny --locked check advisories
