# One image for every process and command. docs/manual/containers.md says how to run it.
FROM golang:1.26-trixie AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o bin/harrowgate ./cmd/harrowgate

# "consume --exec" needs bash, and an S3 store or a database over TLS needs the public authorities.
FROM debian:trixie-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/bin/harrowgate /usr/local/bin/
USER 65532:65532
ENTRYPOINT ["harrowgate"]
