# Only Go and make are needed.

# For `make run`.
DATA   ?= data
LISTEN ?= 127.0.0.1:8080
ADMIN  ?= 127.0.0.1:8081
FLAGS  ?=

# The race detector needs cgo, and so a C compiler. `make test RACE=` turns it off.
RACE ?= $(if $(filter 1,$(shell go env CGO_ENABLED)),$(if $(shell command -v $(firstword $(shell go env CC))),-race))

.PHONY: build run test lint clean

build: ## put the programs in bin/
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

run: build ## start a cluster and book a first seat
	bin/mayfly up --demo --data $(DATA) --listen $(LISTEN) --admin $(ADMIN) $(FLAGS)

test: ## run every test
	$(if $(RACE),,@echo "Testing without the race detector.")
	go test -count=1 $(RACE) ./...

lint: ## gofmt, vet and staticcheck
	@untidy=$$($$(go env GOROOT)/bin/gofmt -l .); test -z "$$untidy" || { echo "Run gofmt -w on:" $$untidy; exit 1; }
	go vet ./...
	go tool staticcheck ./...

clean: ## remove the programs, and leave the data
	rm -rf bin
