# Making a large volume killed the driver again and again

**Found by** a tester, which was a model, with `testing/faults/lifecycle/large-volume-kills-the-driver.sh`.

**How it showed.** A volume of 14T was opened. The driver was ended every 9 s, and a small volume beside it went from epoch 3 to 10 in a minute.

**Cause.** Every order had 8 s, and `create` was one long allocation that began again at each try.

**Fix.** A driver may report each finished step of an order, which gives it another 8 s. The QEMU driver allocates in steps of under a second, and first checks the room. At `drop` it does not wait for the room to be freed. An order with no deadline would have hidden a hung disk.

**Test.** `DriverProcessTest.driverThatReportsProgressGetsItsTimeAgain`, and two cases of large copies in `drivers/qemu_test.py`.

**Cost.** One more kind of line in the drivers' protocol, which no driver has to use.
