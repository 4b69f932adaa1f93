# The program, run as an ordinary user. docs/containers.md says how to use it.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY deploy/build deploy/build
RUN rustup component add llvm-tools && CARGO_PROFILE_PRODUCTION_DEBUG=false deploy/build

FROM debian:bookworm-slim
# Webhooks need the public authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/ca-certificates.crt
RUN install --directory --owner 10001 --group 10001 --mode 700 /var/lib/tollgate
COPY --from=build /source/target/production/tollgate /usr/local/bin/tollgate
USER 10001:10001
WORKDIR /var/lib/tollgate
ENV TOLLGATE_LOG_TO_STDOUT=true
EXPOSE 7400
ENTRYPOINT ["tollgate"]
CMD ["up", "--cluster=/etc/tollgate/cluster.toml", "--dir=/var/lib/tollgate", "--json-logs"]
