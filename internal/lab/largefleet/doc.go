// Package largefleet has the benchmarks of a replica that holds ten million gateways. Each gateway has a receipt,
// a voucher, a topic, a last tag, a hold on its commands and a position on them.
//
//	go test ./internal/lab/largefleet -run - -bench State -benchtime 1x -timeout 0      # the state machine alone
//	go test ./internal/lab/largefleet -run - -bench Replicas -benchtime 1x -timeout 0   # three real replicas
//	go test ./internal/lab/largefleet -run - -bench Peak -benchtime 1x -gateways 2500000 -rate 700000   # their rate and p99 in a peak
//	go test ./internal/lab/largefleet -run - -bench Upgrade -benchtime 1x -gateways 2500000 -release OLD # their upgrade from the last release
//	go test ./internal/lab/largefleet -run - -bench 'FleetCommand|Broadcast' -benchtime 1x -v -gateways 2000000 -commanded 0.5 -rate 1000000 # a fleet command
//
// At full size the first needs about 16 GiB of memory, and the second 32 GiB and 50 GB of disk. -gateways makes them smaller.
package largefleet
