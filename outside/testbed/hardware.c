/* Preloaded into a server. Files that its environment names shift its wall clock, or hang its syncs.
   With LISTEN_AT it listens at another host than it believes. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* The shift, in seconds, is the target of a symbolic link. */
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    char shift[24] = "";
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    if (clock == CLOCK_REALTIME && readlink(getenv("CLOCK_SHIFT"), shift, sizeof shift - 1) > 0)
        now->tv_sec += atol(shift);
    return result;
}

static void hang(void) {
    while (access(getenv("HANG_WHILE"), F_OK) == 0) usleep(20000);
}

int fsync(int file) { return hang(), syscall(SYS_fsync, file); }
int fdatasync(int file) { return hang(), syscall(SYS_fdatasync, file); }

int bind(int socket, const struct sockaddr *address, socklen_t size) {
    struct sockaddr_in moved;
    if (getenv("LISTEN_AT") && address->sa_family == AF_INET) {
        moved = *(const struct sockaddr_in *)address;
        moved.sin_addr.s_addr = inet_addr(getenv("LISTEN_AT"));
        address = (const struct sockaddr *)&moved;
    }
    return syscall(SYS_bind, socket, address, size);
}
