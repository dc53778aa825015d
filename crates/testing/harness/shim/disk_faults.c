/* Injects disk faults into a node from outside, through LD_PRELOAD.
 *
 * The harness writes a `struct control` to the file named by LIVETIER_DISK_CONTROL, and this
 * library maps it. Only regular files other than standard error are affected. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

struct control {
    uint32_t sync_delay_us;
    uint32_t read_delay_us;
    uint32_t is_full;
    uint32_t is_sync_failing;
};

static const struct control no_faults;
static const volatile struct control *control = &no_faults;

__attribute__((constructor)) static void map_control_file(void) {
    const char *path = getenv("LIVETIER_DISK_CONTROL");
    int descriptor = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    void *mapping = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, descriptor, 0);
    /* A node that ran without its faults would make the scenario pass for no reason. */
    if (mapping == MAP_FAILED) abort();
    close(descriptor);
    control = mapping;
}

/* Files under /proc are regular but have no size, so `minimum_size` of 1 excludes them. */
static int is_data_file(int descriptor, off_t minimum_size) {
    struct stat status;
    return descriptor != STDERR_FILENO && fstat(descriptor, &status) == 0 &&
           S_ISREG(status.st_mode) && status.st_size >= minimum_size;
}

/* Each of these returns the error number to inject, or 0. */
static int inject_sync_fault(int descriptor) {
    if (control->sync_delay_us) usleep(control->sync_delay_us);
    return control->is_sync_failing && is_data_file(descriptor, 0) ? EIO : 0;
}

static int inject_write_fault(int descriptor) {
    return control->is_full && is_data_file(descriptor, 0) ? ENOSPC : 0;
}

static int inject_read_fault(int descriptor) {
    if (control->read_delay_us && is_data_file(descriptor, 1)) usleep(control->read_delay_us);
    return 0;
}

#define INTERPOSE(inject, type, name, parameters, arguments) \
    type name parameters {                                   \
        static type(*_Atomic next) parameters;               \
        if (!next) next = dlsym(RTLD_NEXT, #name);           \
        int error = inject(fd);                              \
        if (!error) return next arguments;                   \
        errno = error;                                       \
        return -1;                                           \
    }

INTERPOSE(inject_sync_fault, int, fsync, (int fd), (fd))
INTERPOSE(inject_sync_fault, int, fdatasync, (int fd), (fd))
INTERPOSE(inject_write_fault, ssize_t, write, (int fd, const void *data, size_t size),
          (fd, data, size))
INTERPOSE(inject_write_fault, ssize_t, writev, (int fd, const struct iovec *data, int count),
          (fd, data, count))
INTERPOSE(inject_write_fault, ssize_t, pwrite64,
          (int fd, const void *data, size_t size, off64_t offset), (fd, data, size, offset))
INTERPOSE(inject_write_fault, ssize_t, pwritev,
          (int fd, const struct iovec *data, int count, off_t offset), (fd, data, count, offset))
INTERPOSE(inject_read_fault, ssize_t, read, (int fd, void *data, size_t size), (fd, data, size))
INTERPOSE(inject_read_fault, ssize_t, pread64, (int fd, void *data, size_t size, off64_t offset),
          (fd, data, size, offset))
