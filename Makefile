# Needs Go, Python 3, npm and curl; the race detector needs a C compiler too.
# The tests of the Java SDK are skipped without a JDK and Maven, and the chart's without Helm, which CI=1 builds.
# Whatever else a target needs, it installs under .tools/ or test/sdk/node_modules/.

TOOLS := $(CURDIR)/.tools
# The slowest packages come first, so that the others run beside them.
PACKAGES ?= ./test/... ./internal/lab/... ./internal/role/coordinator/... ./...

# Many tests start a whole cluster, so small machines test one package at a time.
PARALLEL := $(shell echo $$(( ($$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) + 3) / 4 )))
# The test cache cannot see the program that those run, so it is turned off.
GO_TEST := TIDEWATER=$(CURDIR)/bin/tidewater go test -count 1 -p $(PARALLEL) -timeout 20m
# Compiling leaves gigabytes for the kernel to write later, which stalls the syncs of the clusters under test.
compile_first = go list -export -deps -test $(1) $(PACKAGES) >/dev/null && sync

.PHONY: build release check test race regression faults fuzz promises mutants vectordbbench lint tools clean
.DELETE_ON_ERROR:

build: ## the one binary, in bin/
	CGO_ENABLED=0 go build -o bin/tidewater ./cmd/tidewater

release: ## archives for Linux and macOS, in dist/
	scripts/release.sh dist

check: ## the inner loop: static checks and the short tests, of which those that no change touches are cached
	go vet ./...
	go test -short ./internal/... ./client/... ./test/houserules ./test/mutants

test: build tools ## every Go test, with real stock clients and a real S3 server
	$(call compile_first)
	$(GO_TEST) $(PACKAGES)
	@echo "Left to other targets: each known bug's test on a real cluster (make regression), and the fault suite (make faults)."

race: build tools ## the tests again under the race detector, less the long ones
	$(call compile_first,-race)
	$(GO_TEST) -race -short $(PACKAGES)

ONLY ?=
regression: $(TOOLS)/goclient.test $(TOOLS)/tidewater-9c5d3a5 $(TOOLS)/tidewater-ca3a802a ## each known bug's test on a real cluster, side by side; ONLY="1-20 41" chooses bugs
	test/regression/run $(ONLY)

SUITE ?= full
faults: $(if $(filter full,$(SUITE)),$(TOOLS)/weed) ## break real clusters under load, and check every promise; SUITE=quick is CI's part, SUITE=race looks for data races
	cd test/faults && go test -timeout 120m -suite $(SUITE)

DURATION ?= 10m
SEED ?= 0
fuzz: ## send random valid calls to a real cluster for DURATION, and check each answer against a model; SEED repeats a run
	cd test/fuzz && go test -v -timeout 0 -duration $(DURATION) -seed $(SEED)

SECONDS ?= 90
promises: build $(TOOLS)/weed $(TOOLS)/goclient.test test/sdk/node_modules/installed ## check docs/promises.md from outside, under faults; PROFILE, SEED and SECONDS choose the runs
	TIDEWATER=bin/tidewater WEED=$(TOOLS)/weed test/promises/run suite $(SEED) $(SECONDS) $(PROFILE)

mutants: ## plant bugs one at a time, and see the checks name the promise that each breaks
	cd test/mutants && go test -v -timeout 0 -parallel $(PARALLEL) -run Caught -plant

vectordbbench: $(TOOLS)/vectordbbench/installed ## run VectorDBBench on a small data set; it installs 1.3 GB
	cd test/sdk && go test -v -timeout 20m -run VectorDBBench -vectordbbench $(<D)/bin/python

lint: $(TOOLS)/staticcheck $(TOOLS)/lint/installed ## formatting, static checks, and builds for other machines
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}' $(PACKAGES))); \
		test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet $(PACKAGES)
	$(TOOLS)/staticcheck $(PACKAGES)
	tools/lint/scripts.sh $(TOOLS)/lint/bin
	CGO_ENABLED=0 GOOS=linux GOARCH=arm64 go build ./...
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go build ./...

HAS_JAVA := $(shell javac -version >/dev/null 2>&1 && command -v mvn)
tools: $(if $(CI),$(TOOLS)/helm) $(TOOLS)/weed $(TOOLS)/goclient.test $(TOOLS)/oldgo $(TOOLS)/venv/installed test/sdk/node_modules/installed $(if $(HAS_JAVA),$(TOOLS)/java/Driver.class)
	$(if $(HAS_JAVA),,@echo "A JDK or Maven is missing. The tests of the Java SDK will be skipped.")

clean:
	rm -rf bin dist $(TOOLS) test/sdk/node_modules

# Each Go tool has a module of its own, which keeps its requirements out of ours.
$(TOOLS)/weed: tools/seaweedfs/go.mod
	CGO_ENABLED=0 go -C tools/seaweedfs build -ldflags='-s -w' -o $@ github.com/seaweedfs/seaweedfs/weed
	@touch $@

$(TOOLS)/helm: tools/helm/go.mod
	CGO_ENABLED=0 go -C tools/helm build -ldflags='-s -w' -o $@ helm.sh/helm/v4/cmd/helm
	@touch $@

$(TOOLS)/staticcheck: tools/staticcheck/go.mod
	go -C tools/staticcheck build -o $@ honnef.co/go/tools/cmd/staticcheck
	@touch $@

$(TOOLS)/goclient.test: $(wildcard test/sdk/goclient/*)
	CGO_ENABLED=0 go -C test/sdk/goclient test -c -vet=off -o $@
	@touch $@

# Earlier releases, for the tests of upgrades. A checkout without their commits skips those.
$(TOOLS)/tidewater-%:
	@if git cat-file -e $*^{commit} 2>/dev/null; then \
		mkdir -p $@.src && git archive $* | tar -x -C $@.src && \
		CGO_ENABLED=0 go -C $@.src build -buildvcs=false -trimpath -o $@ ./cmd/tidewater; built=$$?; rm -rf $@.src; exit $$built; \
	fi

$(TOOLS)/oldgo: $(wildcard test/sdk/oldgo/*)
	CGO_ENABLED=0 go -C test/sdk/oldgo build -o $@
	@touch $@

$(TOOLS)/java/Driver.class: test/sdk/java/Driver.java test/sdk/java/pom.xml
	rm -rf $(@D)
	mvn --quiet --batch-mode -f test/sdk/java/pom.xml dependency:copy-dependencies -DoutputDirectory=$(@D)/lib
	javac -proc:none -cp '$(@D)/lib/*' -d $(@D) $<

$(TOOLS)/venv/installed: test/sdk/requirements.txt
$(TOOLS)/vectordbbench/installed: test/sdk/vectordbbench-requirements.txt
$(TOOLS)/lint/installed: tools/lint/requirements.txt
$(TOOLS)/venv/installed $(TOOLS)/vectordbbench/installed $(TOOLS)/lint/installed:
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check -r $<
	@touch $@

test/sdk/node_modules/installed: test/sdk/package.json
	cd test/sdk && npm install --no-audit --no-fund --no-package-lock --ignore-scripts --loglevel=error
	@touch $@
