//! `--set name=value`, for any line of the cluster file's `[settings]`.

use anyhow::{Context, Result, anyhow};
use tollgate_wire::Settings;
use toml::Table;

#[derive(clap::Args)]
pub struct Overrides {
    /// Change a setting, such as caps.count=10 or strict=true. May be repeated
    #[arg(long, value_name = "NAME=VALUE")]
    set: Vec<String>,
}

impl Overrides {
    pub fn apply(&self, settings: Settings) -> Result<Settings> {
        self.set.iter().try_fold(settings, |settings, line| {
            set(&settings, line).with_context(|| format!("--set {line}"))
        })
    }
}

fn set(settings: &Settings, line: &str) -> Result<Settings> {
    let change =
        line.parse().map_err(|_| anyhow!("write NAME=VALUE, with a number, true or false"))?;
    let mut table = Table::try_from(settings)?;
    merge(&mut table, change);
    table.try_into().map_err(|error: toml::de::Error| anyhow!("{}", error.message()))
}

fn merge(table: &mut Table, change: Table) {
    for (name, value) in change {
        match (table.get_mut(&name), value) {
            (Some(toml::Value::Table(inner)), toml::Value::Table(change)) => merge(inner, change),
            (_, value) => drop(table.insert(name, value)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn apply(lines: &[&str]) -> Result<Settings> {
        Overrides { set: lines.iter().map(|&line| line.into()).collect() }
            .apply(Settings::default())
    }

    #[test]
    fn each_line_changes_one_setting_and_keeps_the_rest() {
        let mut expected = Settings { strict: true, window: Some(7), ..Settings::default() };
        (expected.caps.count, expected.caps.depth) = (10, 2);
        let lines = ["caps.count=10", "strict=true", "window=7", "caps.depth=2"];
        assert_eq!(apply(&lines).unwrap(), expected);
    }

    #[test]
    fn a_misspelt_name_is_answered_with_the_real_ones() {
        let error = format!("{:#}", apply(&["caps.cout=10"]).unwrap_err());
        assert!(error.contains("`count`"), "{error}");
        assert!(apply(&["caps.count"]).is_err() && apply(&["caps.count=-1"]).is_err());
    }
}
