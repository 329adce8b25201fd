PYTHON ?= python3
BIN := .venv/bin
PYTEST := pytest -q --dist loadgroup --no-loadscope-reorder
INSTALL := pip install -q --disable-pip-version-check
CORES := $(shell nproc)
one_for_each = $(shell echo $$((($(CORES) + $(1) - 1) / $(1))))
SPARING := $(shell echo $$(((2 * $(CORES) + 2) / 3)))

.PHONY: backup-drill decay demo formats lint model pin promises sanitize search sim soak test \
	test-examples test-idle test-known test-lowest test-newest test-processes test-simulated test-slow test-speed test-storm

demo: .venv/.runtime
	$(BIN)/tallyhouse demo

# The pure code, and a sample of the tests on real processes. It takes under 10 minutes on two cores.
test: lint
	$(BIN)/$(PYTEST) -n $(SPARING) -m "not slow" --ignore tests/known

# All the rest. `.ci/run` runs these side by side with other steps, each on cores of its own.
test-slow: test-simulated test-processes test-idle test-speed test-known test-examples

# These need only CPU.
SIMULATED_TESTS := tests/consensus tests/search tests/seats tests/sim
test-simulated: .venv/.dev
	$(BIN)/$(PYTEST) -n $(CORES) -m slow $(SIMULATED_TESTS)

# These have bounds on speed, and so little beside them.
SPEED_TESTS := tests/client/test_full_fleet.py tests/client/test_large_rounds.py tests/fuzz/test_ports.py \
	tests/operations/test_large_states.py
# 690 of its workers share one process, which needs most of a core to keep their beats.
LONE_TEST := tests/promises/test_faults.py::test_a_wave_of_silence_then_nearly_all_then_a_new_fleet
# It times one search of a large heap, which a busy neighbour slows.
COLLECTION_TESTS := tests/node/test_collections.py
# It counts the calls that a provider refuses by the clock, which a busy neighbour bunches together.
PACED_TEST := tests/client/test_providers.py::test_a_rate_limit_gives_a_slower_run_with_full_panels_and_says_why
test-speed: .venv/.dev
	$(BIN)/$(PYTEST) -n $(call one_for_each,5) -m slow $(SPEED_TESTS)
	$(BIN)/$(PYTEST) $(LONE_TEST)
	$(BIN)/$(PYTEST) $(COLLECTION_TESTS)
	$(BIN)/$(PYTEST) $(PACED_TEST)

# These run real processes, with cores to spare.
test-processes: .venv/.dev
	$(BIN)/$(PYTEST) -n $(SPARING) -m "slow and not idle" --deselect $(LONE_TEST) --deselect $(PACED_TEST) \
		$(addprefix --ignore ,$(SIMULATED_TESTS) $(SPEED_TESTS) $(COLLECTION_TESTS) $(EXAMPLE_TESTS) tests/known)

# These wait for minutes, and need almost no CPU.
test-idle: .venv/.dev
	$(BIN)/$(PYTEST) -n 3 -m idle

# The known issues, as expected failures.
test-known: .venv/.dev
	$(BIN)/$(PYTEST) -n $(call one_for_each,2) tests/known

# A small storm, with its audit and its bounds.
test-storm: .venv/.runtime
	mkdir -p out
	$(BIN)/tallyhouse drill scenarios/storm-small.toml --report out/storm-small.json

# Each of the next four installs a copy of the source in its own folder, so that they can be built side by side.
SOURCE := pyproject.toml README.md $(shell find src -type f ! -name '*.so' ! -name '*.pyc' ! -path '*.egg-info/*')
COPY_SOURCE = rm -rf $(@D) && mkdir -p $(@D)/source && cp -r pyproject.toml README.md src $(@D)/source
TEST_TOOLS := hypothesis jsonschema pydantic pytest pytest-timeout pytest-xdist

# The tests that lean most on libraries, with each at the lowest version that pyproject.toml allows.
LIBRARY_TESTS := tests/aggregates tests/cli tests/config tests/model tests/storage tests/upgrade tests/wire \
	tests/web --ignore tests/web/test_dashboard.py \
	tests/client/test_commands.py tests/client/test_users_data.py tests/client/test_whole_files.py \
	tests/worker/test_own_modules.py tests/worker/test_sharing.py
test-lowest: build/lowest/.built
	build/lowest/bin/$(PYTEST) -n $(SPARING) $(LIBRARY_TESTS)

build/lowest/.built: $(SOURCE)
	@$(COPY_SOURCE)
	$(PYTHON) -m venv $(@D)
	grep -oE '[a-z-]+>=[0-9.]+' pyproject.toml | sed 's/>=/==/' > $(@D)/versions.txt
	$(@D)/bin/$(INSTALL) -c $(@D)/versions.txt '$(@D)/source[parquet]' $(TEST_TOOLS)
	@touch $@

# The examples that need other libraries, which take long to install.
EXAMPLE_TESTS := tests/tasks/test_examples.py
test-examples: build/examples/.built
	build/examples/bin/$(PYTEST) $(EXAMPLE_TESTS)

build/examples/.built: $(SOURCE) requirements.txt
	@$(COPY_SOURCE)
	$(PYTHON) -m venv $(@D)
	$(@D)/bin/$(INSTALL) -c requirements.txt '$(@D)/source[examples]' $(TEST_TOOLS)
	@touch $@

# The tests of what runs in users' programs, on a recent Python from conda-forge. It needs micromamba.
NEWEST_PYTHON ?= 3.15
test-newest: build/newest/.built
	build/newest/python/bin/$(PYTEST) -n $(SPARING) tests/client tests/worker --deselect $(PACED_TEST) \
		$(addprefix --ignore ,$(SPEED_TESTS))
	build/newest/python/bin/$(PYTEST) $(PACED_TEST)

build/newest/.built: $(SOURCE)
	@$(COPY_SOURCE)
	micromamba create -q -y -p $(CURDIR)/$(@D)/python -c conda-forge python=$(NEWEST_PYTHON) pip
	$(@D)/python/bin/$(INSTALL) '$(@D)/source[dev]'
	@touch $@

# The native modules' tests, on a build with AddressSanitizer and UndefinedBehaviorSanitizer. It needs gcc.
# The interpreter keeps memory until it exits, so leaks are not looked for.
SANITIZERS := -fsanitize=address,undefined -fno-sanitize-recover=all
NATIVE_TESTS := tests/storage/test_store.py tests/aggregates tests/rounds tests/gateway tests/seats tests/wire tests/relay/test_cores.py \
	tests/relay/test_kept.py tests/relay/test_spacing.py tests/relay/test_trays.py \
	tests/drill/test_desk.py tests/drill/test_steady.py tests/fuzz/test_parsers.py
sanitize: .venv/.dev build/sanitize/.built
	PYTHONPATH=build/sanitize/installed PYTHONMALLOC=malloc ASAN_OPTIONS=detect_leaks=0 \
		LD_PRELOAD="$$(gcc -print-file-name=libasan.so) $$(gcc -print-file-name=libstdc++.so)" \
		$(BIN)/$(PYTEST) -n $(CORES) --capture=sys -m "not timed" $(NATIVE_TESTS)

build/sanitize/.built: $(SOURCE) | $(BIN)/python
	@$(COPY_SOURCE)
	CFLAGS="$(SANITIZERS) -g -O1" $(BIN)/$(INSTALL) --no-deps --target $(@D)/installed $(@D)/source
	@touch $@

# Whole clusters on a fake clock, network and disk: see docs/simulator.md.
SEEDS ?= 0 1999
sim: .venv/.dev
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m tests.sim.system $(SEEDS)

# Every ordered choice of DEPTH faults in a few small scenes: see tests/search/__main__.py.
DEPTH ?= 2
search: .venv/.dev
	OPENBLAS_NUM_THREADS=1 $(BIN)/python -m tests.search run --depth $(DEPTH)

lint: .venv/.dev
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy

# A million workers and 10,000 jobs pass through a cluster, in about 25 minutes.
decay: .venv/.dev
	$(BIN)/python -m tests.operations.decay

# 20 minutes of the full load with faults, then a table of what drifted: 32 cores, 65 GB of memory, 40 GB of disk.
soak: .venv/.runtime
	mkdir -p out/soak
	$(BIN)/tallyhouse drill scenarios/soak.toml --report out/soak/report.json --rounds out/soak/rounds.csv --usage out/soak/usage.csv; drill=$$?; \
	$(BIN)/python tools/quarters.py out/soak/rounds.csv out/soak/usage.csv && exit $$drill

# Backs up calm.toml's cluster under load, restores it, and compares every seal and contributor list on every node.
SCALE ?= 1
backup-drill: .venv/.dev
	$(BIN)/python -m tests.operations.backup_under_load --scale $(SCALE)

# Checks every promise through mixed faults, with relays and without, then at a sealing leader: 6 cores, 30 minutes.
promises: .venv/.dev
	rm -rf out/promises
	failed=0; \
	for relays in 0 2; do for trial in chaos panels queues extremes; do \
		$(BIN)/python -m tests.promises $$trial out/promises/$$trial-$$relays --faults 40 --relays $$relays || failed=1; \
	done; \
		$(BIN)/python -m tests.promises dealing out/promises/dealing-$$relays --faults 9 --relays $$relays || failed=1; \
	done; \
	$(BIN)/python -m tests.promises failover out/promises/failover --faults 200 && exit $$failed

# Checks the recovery rules exhaustively. It needs spin and gcc, 4 cores, 12 GB and about 3 minutes.
model:
	$(PYTHON) models/check.py

# Pins the schemas and replays of formats that are not yet released: see tests/upgrade/pin.py.
formats: .venv/.dev
	$(BIN)/python -m tests.upgrade.pin $(PIN)

# Pins the newest versions that pyproject.toml allows.
pin:
	$(PYTHON) -m venv --clear build/pin
	build/pin/bin/pip install -q '.[dev,examples]'
	build/pin/bin/pip freeze --exclude tallyhouse > requirements.txt

$(BIN)/python:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Python 3.11 or newer is needed: make PYTHON=python3.11")'
	$(PYTHON) -m venv .venv

BUILT_FROM := pyproject.toml requirements.txt $(shell find src -name '*.[ch]')
.venv/.runtime: $(BUILT_FROM) | $(BIN)/python
	$(BIN)/$(INSTALL) -c requirements.txt -e .
	@touch $@

.venv/.dev: $(BUILT_FROM) | $(BIN)/python
	$(BIN)/$(INSTALL) -c requirements.txt -e '.[dev]'
	@touch .venv/.runtime $@
