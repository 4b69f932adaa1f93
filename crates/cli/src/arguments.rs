//! Lets the value of any option begin with a hyphen, as a key may.
//!
//! The parser's own `allow_hyphen_values` would take a real flag as a value too. With an empty shell
//! variable, `--key $KEY --cancel` would then pay, under the key `--cancel`.

use std::{collections::HashSet, ffi::OsString};

use clap::Command;

#[derive(Default)]
struct Flags {
    all: HashSet<String>,
    with_value: HashSet<String>,
}

impl Flags {
    fn add(&mut self, command: &Command) {
        for argument in command.get_arguments() {
            self.all.extend(argument.get_short().map(|short| format!("-{short}")));
            let Some(long) = argument.get_long().map(|long| format!("--{long}")) else { continue };
            if argument.get_action().takes_values() && !argument.is_require_equals_set() {
                self.with_value.insert(long.clone());
            }
            self.all.insert(long);
        }
        command.get_subcommands().for_each(|subcommand| self.add(subcommand));
    }

    fn is_hyphenated_value(&self, word: &str) -> bool {
        let name = word.split_once('=').map_or(word, |(name, _)| name);
        word.starts_with('-') && !["--", "-h", "--help"].contains(&word) && !self.all.contains(name)
    }
}

/// Rewrites `--key -abc` as `--key=-abc`, unless `-abc` is a flag of some command.
pub fn attach_values(command: &Command, words: impl Iterator<Item = OsString>) -> Vec<OsString> {
    let mut flags = Flags::default();
    flags.add(command);
    let mut attached = Vec::<OsString>::new();
    for word in words {
        if let Some(option) = attached.last_mut()
            && flags.with_value.contains(&*option.to_string_lossy())
            && flags.is_hyphenated_value(&word.to_string_lossy())
        {
            option.push("=");
            option.push(word);
        } else {
            attached.push(word);
        }
    }
    attached
}
