/* Disk errors for one node, by LD_PRELOAD. EIO_FILE holds three bytes: the percent of writes, syncs and reads
   on EIO_DIR's file system that fail with EIO. A failed write may have written none, half or all of its bytes. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { WRITES, SYNCS, READS };
static volatile unsigned char *odds;
static dev_t device;

__attribute__((constructor)) static void start(void) {
    struct stat s;
    char *file = getenv("EIO_FILE"), *dir = getenv("EIO_DIR");
    if (!file || !dir || stat(dir, &s)) return;
    int fd = open(file, O_RDONLY);
    device = s.st_dev;
    srandom(getpid());
    odds = mmap(0, 3, PROT_READ, MAP_SHARED, fd, 0);
    close(fd);
}

static int fails(int fd, int kind) {
    struct stat s;
    return odds && odds[kind] && !fstat(fd, &s) && s.st_dev == device && random() % 100 < odds[kind];
}

/* `partly` is what a call does before it fails. */
#define WRAP(type, name, kind, parameters, arguments, partly) \
    type name parameters {                                    \
        static __typeof__(name) *real;                        \
        if (!real) real = dlsym(RTLD_NEXT, #name);            \
        if (!fails(fd, kind)) return real arguments;          \
        partly;                                               \
        errno = EIO;                                          \
        return -1;                                            \
    }
#define WRITE(name) WRAP(ssize_t, name, WRITES, (int fd, const void *b, size_t n, off_t o), \
    (fd, b, n, o), real(fd, b, n * (random() % 3) / 2, o))
#define WRITEV(name) WRAP(ssize_t, name, WRITES, (int fd, const struct iovec *v, int n, off_t o), \
    (fd, v, n, o), real(fd, v, random() % (n + 1), o))
#define WRITEV2(name) WRAP(ssize_t, name, WRITES, (int fd, const struct iovec *v, int n, off_t o, int f), \
    (fd, v, n, o, f), real(fd, v, random() % (n + 1), o, f))
#define READ(name) WRAP(ssize_t, name, READS, (int fd, void *b, size_t n, off_t o), (fd, b, n, o), )

WRITE(pwrite) WRITE(pwrite64)
WRITEV(pwritev) WRITEV(pwritev64)
WRITEV2(pwritev2) WRITEV2(pwritev64v2)
READ(pread) READ(pread64)
WRAP(ssize_t, read, READS, (int fd, void *b, size_t n), (fd, b, n), )
WRAP(int, fsync, SYNCS, (int fd), (fd), )
WRAP(int, fdatasync, SYNCS, (int fd), (fd), )
