# make                                 the library, its POSIX port on OpenSSL, and build/meter
# make TLS=mbedtls TLS_PREFIX=DIR      the same on Mbed TLS 4.1, in build-mbedtls
# make test                            the tests that need no cluster
# make sizes                           code, state and stack on a Cortex-M4
TLS ?= openssl
BUILD ?= $(if $(filter openssl,$(TLS)),build,build-$(TLS))
CFLAGS ?= -O2 -g

WARNINGS = -Wall -Wextra -Wpedantic -Wshadow -Wconversion -Wvla -Wstrict-prototypes -Wmissing-prototypes
COMPILE = $(CC) -std=c99 $(WARNINGS) -Iinclude -MMD -MP $(EXTRA) $(CPPFLAGS) $(CFLAGS)
POSIX = -D_XOPEN_SOURCE=700 -D_DEFAULT_SOURCE -Iport/posix $(if $(TLS_PREFIX),-isystem $(TLS_PREFIX)/include)
LIBS_openssl = -lssl -lcrypto
LIBS_mbedtls = -lmbedtls -lmbedx509 -ltfpsacrypto
RUN_PATH = -L$(TLS_PREFIX)/lib -Wl,-rpath,$(TLS_PREFIX)/lib
TLS_LIBS = $(if $(TLS_PREFIX),$(RUN_PATH)) $(LIBS_$(TLS))

objects = $(patsubst %.c,$(BUILD)/%.o,$(1))
CORE = $(call objects,$(wildcard src/*.c))
PORT = $(call objects,$(addprefix port/posix/,posix.c flash.c sockets.c credential.c $(TLS).c))
METER = $(call objects,$(wildcard examples/meter/*.c))
LIBRARIES = $(BUILD)/libharrowgate-posix.a $(BUILD)/libharrowgate.a

all: $(LIBRARIES) $(BUILD)/meter

$(BUILD)/libharrowgate.a: $(CORE)
$(BUILD)/libharrowgate-posix.a: $(PORT)
$(LIBRARIES):
	$(AR) rcs $@ $^

$(BUILD)/meter: $(METER) $(LIBRARIES)
	$(CC) $(CFLAGS) $(LDFLAGS) -o $@ $^ $(TLS_LIBS)

$(BUILD)/port/%.o $(BUILD)/examples/%.o: EXTRA = $(POSIX)
$(BUILD)/%.o: %.c
	@mkdir -p $(@D)
	$(COMPILE) -c -o $@ $<

clean:
	rm -rf build build-*

-include tests/tests.mk
-include $(wildcard $(BUILD)/*/*.d $(BUILD)/*/*/*.d)
.PHONY: all clean
