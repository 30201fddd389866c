$(BUILD)/tests/month.o: EXTRA = $(POSIX)
$(BUILD)/month: $(BUILD)/tests/month.o $(LIBRARIES)
	$(CC) $(CFLAGS) $(LDFLAGS) -o $@ $^ $(TLS_LIBS)

$(BUILD)/power_cut.so: tests/power_cut.c
	$(COMPILE) $(POSIX) -shared -fPIC -o $@ $<
