# One image for nodes, coordinators and the command line:  docker build --tag phantom:0.2.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked

# It has the C library and the public certificate authorities, which S3 needs, and no shell.
FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /source/target/release/phantom /usr/local/bin/phantom
USER 65532:65532
EXPOSE 7400 7401
ENTRYPOINT ["/usr/local/bin/phantom"]
CMD ["--help"]
