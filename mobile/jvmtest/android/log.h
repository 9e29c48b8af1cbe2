// Replaces the NDK's header on a desktop: writes the log of the generated code to standard error.
#include <stdio.h>

#define __android_log_print(priority, tag, ...) (fprintf(stderr, __VA_ARGS__), fputc('\n', stderr))
