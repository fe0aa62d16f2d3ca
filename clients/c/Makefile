# make install PREFIX=/usr/local
PREFIX ?= /usr/local
CFLAGS ?= -O2 -g
NEEDS = libcurl jansson nettle
SONAME = libtidepool.so.0

$(SONAME): tidepool.c wire.c tidepool.h wire.h
	$(CC) -std=gnu11 -Wall -Wextra $(CFLAGS) -shared -fPIC -Wl,-soname,$@ -o $@ tidepool.c wire.c $$(pkg-config --cflags --libs $(NEEDS))

install: $(SONAME)
	install -D -m 644 -t $(DESTDIR)$(PREFIX)/include tidepool.h
	install -D -m 755 -t $(DESTDIR)$(PREFIX)/lib $(SONAME)
	ln -sf $(SONAME) $(DESTDIR)$(PREFIX)/lib/libtidepool.so
	install -d $(DESTDIR)$(PREFIX)/lib/pkgconfig
	printf '%s\n' 'Name: tidepool' 'Description: Calls a Tidepool agent' 'Version: 0.9.0' \
	  'Cflags: -I$(PREFIX)/include' 'Libs: -L$(PREFIX)/lib -ltidepool' >$(DESTDIR)$(PREFIX)/lib/pkgconfig/tidepool.pc

.PHONY: install
