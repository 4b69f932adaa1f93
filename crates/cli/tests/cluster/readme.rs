//! The README's commands, run as they are written, must print what it says they print.
//!
//! Two things are arranged around them: `cargo run --release` is the binary under test, and port
//! 7400 is whichever port its cluster got.

use std::{fs, os::unix::fs::symlink};

use tokio::process::Command;

use crate::harness::{BINARY, Daemon, Ran, SETTINGS, Scratch, tollgate};

const README: &str = include_str!("../../../../README.md");
const CI: &str = include_str!("../../../../.ci/run");
const SEPARATOR: &str = "-- next command --";

/// The lines of all blocks that are fenced as `language`.
fn blocks(language: &str) -> impl Iterator<Item = &'static str> {
    let blocks = README.split("```").skip(1).step_by(2);
    blocks
        .filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
        .flat_map(str::lines)
}

/// Each command of the `console` blocks, with the lines that follow it.
fn transcript() -> Vec<(String, Vec<&'static str>)> {
    let mut steps: Vec<(String, Vec<_>)> = Vec::new();
    for line in blocks("console") {
        match (line.strip_prefix("$ "), steps.last_mut()) {
            (Some(command), _) => steps.push((command.into(), Vec::new())),
            (None, Some((command, _))) if command.ends_with('\\') => {
                *command += &format!("\n{line}")
            }
            (None, step) => step.unwrap().1.push(line),
        }
    }
    steps
}

/// Whether `line` is `pattern`, in which an ellipsis stands for anything.
fn fits(pattern: &str, line: &str) -> bool {
    let Some((head, tail)) = pattern.split_once('…') else { return pattern == line };
    let Some(rest) = line.strip_prefix(head) else { return false };
    (0..=rest.len()).any(|skipped| rest.get(skipped..).is_some_and(|rest| fits(tail, rest)))
}

#[tokio::test]
async fn a_newcomer_reaches_each_tier_and_a_revert() {
    let scratch = Scratch::new().await;
    let dir = scratch.path();
    fs::create_dir_all(dir.join("target/release")).unwrap();
    symlink(BINARY, dir.join("target/release/tollgate")).unwrap();
    let start = blocks("sh").find_map(|line| line.strip_prefix("cargo run --release -- ")).unwrap();
    let mut dev = Daemon::start(tollgate(dir, &format!("{start} --port 0 {SETTINGS}")));
    let url = dev.prints("Ready at ").await;

    let steps = transcript();
    let script: String =
        steps.iter().map(|(line, _)| format!("{line}\necho; echo '{SEPARATOR}'\n")).collect();
    let script = format!("exec 2>&1\n{}", script.replace("http://127.0.0.1:7400", &url));
    let mut shell = Command::new("sh");
    shell.args(["-c", &script]).current_dir(dir).env_clear();
    shell.env("PATH", std::env::var_os("PATH").unwrap()).env("TOLLGATE_URL", &url);
    let output = Ran::of(shell).await.stdout;

    assert_eq!(output.matches(SEPARATOR).count(), steps.len(), "{output}");
    for ((command, expected), printed) in steps.iter().zip(output.split(SEPARATOR)) {
        let lines: Vec<_> = printed.trim_matches('\n').lines().collect();
        let all_fit = expected.iter().zip(&lines).all(|(pattern, line)| fits(pattern, line));
        assert!(
            all_fit && lines.len() == expected.len(),
            "$ {command}{printed}wanted {expected:#?}"
        );
    }
}

#[test]
fn the_command_that_tests_is_the_one_that_ci_runs() {
    let command = blocks("sh").find(|line| line.starts_with("cargo quick-test")).unwrap();
    assert!(CI.lines().any(|line| line.trim_start().starts_with(command)), "{command}");
}
