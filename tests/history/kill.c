// Preloaded into a node, this kills it at one change of a file's name.
//
// $KILL_AT is "CALL PART COUNT": the COUNTth moment just before or after a CALL on a path that has PART in it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char wanted[16], part[64];
static atomic_int left;

__attribute__((constructor)) static void start(void) {
    int count = 0;
    sscanf(getenv("KILL_AT"), "%15s %63s %d", wanted, part, &count);
    left = count;
}

static void pass(const char *call, const char *path) {
    // The store writes each object under a name with a # first.
    if (!strcmp(call, wanted) && strstr(path, part) && !strchr(path, '#') && --left == 0) kill(getpid(), SIGKILL);
}

#define AROUND(call, path, ...)                                              \
    pass(#call, path);                                                       \
    int result = ((__typeof__(&call))dlsym(RTLD_NEXT, #call))(__VA_ARGS__); \
    pass(#call, path);                                                       \
    return result

int rename(const char *from, const char *to) { AROUND(rename, to, from, to); }
int unlink(const char *path) { AROUND(unlink, path, path); }
int linkat(int at, const char *from, int to_at, const char *to, int flags) { AROUND(linkat, to, at, from, to_at, to, flags); }
