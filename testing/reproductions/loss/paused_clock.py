#!/usr/bin/env python3
"""A master's machine is paused for some seconds, and its clocks stand still meanwhile, as a hypervisor may make them. The master
is declared dead, and the new owner acknowledges a write. A client then sends a GET on its old connection, and the machine resumes.

The pause is SIGSTOP. A preloaded library, which needs a C compiler and x86-64, takes its length off all of the process's clocks.
With STILL=0 the clocks run on, as docs/guarantees.md assumes.

Expected: the GET does not return the value that was overwritten before it was sent. Any error or a closed connection will do.
"""
import platform, struct
from loss import *

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile long *paused_ns;
static int still(clockid_t clock, struct timespec *time) {
    long result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock >= 0 && clock != CLOCK_PROCESS_CPUTIME_ID && clock != CLOCK_THREAD_CPUTIME_ID) {
        long ns = time->tv_sec * 1000000000L + time->tv_nsec - *paused_ns;
        time->tv_sec = ns / 1000000000L, time->tv_nsec = ns % 1000000000L;
    }
    return result;
}
/* The program calls the vDSO itself, so this process's copy of that gets a jump. */
__attribute__((constructor)) static void begin(void) {
    paused_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("PAUSE_FILE"), O_RDONLY), 0);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime"), *target = still;
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    memcpy(jump + 2, &target, 8);
    if (!entry || pwrite(open("/proc/self/mem", O_RDWR), jump, 12, (off_t)entry) != 12) _exit(3);
}
"""
assert platform.machine() == "x86_64"
has_setting = "--confirm-lease" in subprocess.run([BIN, "node", "--help"], capture_output=True, text=True).stdout
c = Cluster(6, [*["--confirm-lease", "on"] * has_setting, "--memory", "64MiB", "--segment-size", "1MiB"], ["--rebalance", "off"])
subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", c.dir + "/clock.so", "-x", "c", "-", "-ldl"], input=SOURCE, text=True, check=True)
pause = os.open(c.dir + "/pause", os.O_RDWR | os.O_CREAT)
os.write(pause, bytes(8))
c.env = dict(os.environ, LD_PRELOAD=c.dir + "/clock.so", PAUSE_FILE=c.dir + "/pause")
c.start("n0")
c.env = None
c.start(*(name for name in c.argv if name != "n0"))
assert c.await_served(30) is not None and not exited(c), "the cluster did not form"
time.sleep(1)
tag = next(tag for tag in spread_tags(60) if c.owner(tag) == "n0")
key, old = "{%s}key" % tag, Conn(PORT, 5)
assert old("SET", key, "old") == "OK" and old("GET", key) == b"old" and not c.deaths()

c.running["n0"].send_signal(signal.SIGSTOP)
time.sleep(0.01)
began = time.monotonic_ns()
time.sleep(3)
assert "OK" in [Conn(PORT + n)("SET", key, "new") for n in range(1, 6)], "the key has no new owner"
old.sock.sendall(encode("GET", key))
os.pwrite(pause, struct.pack("q", (time.monotonic_ns() - began) * setting("STILL", 1)), 0)
c.running["n0"].send_signal(signal.SIGCONT)
try:
    reply = old.read()
except OSError as error:
    reply = Refusal(error)
behind = time.time() - int(Conn(PORT)("TIME")[0])
assert (behind > 2) == bool(setting("STILL", 1)), "the clocks did not do as they were told"
finish(reply != b"old", "the master that was paused answers %r for a key that had been set to 'new'" % reply)
