//! A `tollgate` whose clock a test can shift, for each process by itself.

use std::{fs, os::unix::fs::symlink, path::PathBuf, process::Command};

use tempfile::TempDir;

use super::BINARY;

/// A library that adds nanoseconds to `CLOCK`. They are the target of the link `DIR/PID`.
const LIBRARY: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    char link[4096], shift[32] = "";
    snprintf(link, sizeof link, DIR "/%d", getpid());
    if (clock == CLOCK && readlink(link, shift, sizeof shift - 1) > 0) {
        long long ns = time->tv_sec * 1000000000LL + time->tv_nsec + atoll(shift);
        *time = (struct timespec){ns / 1000000000, ns % 1000000000};
    }
    return failed;
}
"#;

pub struct ShiftedClock(TempDir);

impl ShiftedClock {
    /// `clock` is its name in C.
    pub fn new(clock: &str) -> Self {
        let tools = TempDir::new().unwrap();
        let dir = tools.path().display();
        fs::write(tools.path().join("shift.c"), LIBRARY).unwrap();
        let script = format!("#!/bin/sh\nLD_PRELOAD={dir}/shift.so exec {BINARY} \"$@\"\n");
        fs::write(tools.path().join("script"), script).unwrap();
        let build = format!(
            r#"cc -shared -fPIC -DDIR='"{dir}"' -DCLOCK={clock} -o shift.so shift.c && install script tollgate"#
        );
        let built = Command::new("sh").args(["-c", &build]).current_dir(&tools).status();
        assert!(built.unwrap().success());
        Self(tools)
    }

    pub fn binary(&self) -> PathBuf {
        self.0.path().join("tollgate")
    }

    pub fn shift(&self, pid: u32, nanoseconds: i128) {
        symlink(nanoseconds.to_string(), self.0.path().join(pid.to_string())).unwrap();
    }
}
