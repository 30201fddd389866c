# The tests' programs. For another processor, give CC, LDFLAGS, BUILD and an emulator as RUN, and make test-core.
STORIES ?= 200
WORLD = $(call objects,$(addprefix tests/,platform.c flash.c network.c edge.c cluster.c device.c story.c))
REFERENCE = ../../docs/reference
LINK = $(CC) $(CFLAGS) $(LDFLAGS) -o $@ $^

test: test-core $(BUILD)/port-vectors
	$(BUILD)/port-vectors

test-core: $(addprefix $(BUILD)/,vectors cases simulate)
	$(RUN) $(BUILD)/vectors
	$(RUN) $(BUILD)/cases
	$(RUN) $(BUILD)/simulate $(STORIES)

$(BUILD)/cases $(BUILD)/simulate $(BUILD)/fuzz: $(BUILD)/%: $(BUILD)/tests/%.o $(WORLD) $(CORE)
	$(LINK)

$(BUILD)/vectors.inc: tests/vectors.py $(wildcard $(REFERENCE)/*-vectors.json)
	@mkdir -p $(@D)
	python3 $< $(REFERENCE) >$@
$(BUILD)/vectors: tests/vectors.c $(BUILD)/vectors.inc $(BUILD)/libharrowgate.a
	$(COMPILE) -I$(BUILD) $(LDFLAGS) -o $@ $< $(BUILD)/libharrowgate.a
$(BUILD)/port-vectors: tests/vectors.c $(BUILD)/vectors.inc $(LIBRARIES)
	$(COMPILE) -I$(BUILD) $(POSIX) -DWITH_PORT $(LDFLAGS) -o $@ $< $(LIBRARIES) $(TLS_LIBS)

# The Go tests run these against real clusters.
$(BUILD)/tests/month.o: EXTRA = $(POSIX)
$(BUILD)/month: $(BUILD)/tests/month.o $(LIBRARIES)
	$(LINK) $(TLS_LIBS)
$(BUILD)/%.so: tests/%.c
	@mkdir -p $(@D)
	$(COMPILE) $(POSIX) -shared -fPIC -o $@ $<

sizes:
	tests/sizes $(BUILD)/cortex-m4

.PHONY: test test-core sizes
.DELETE_ON_ERROR:
