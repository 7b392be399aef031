FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked

# Debian 12 has the etcd that the tests use.
FROM debian:bookworm-slim
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install -y --no-install-recommends etcd-server tini \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group scatterback \
    && install -d -o 10001 -g 10001 /var/lib/scatterback
COPY --from=build /source/target/release/scatterback /usr/local/bin/
COPY deploy/in-container /usr/local/bin/
USER 10001
WORKDIR /var/lib/scatterback
ENTRYPOINT ["tini", "--", "in-container"]
CMD ["--help"]
