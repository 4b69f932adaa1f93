//! `--set name=value`, for any line of the cluster file's `[settings]`.

use anyhow::{Result, anyhow};
use tollgate_wire::Settings;

#[derive(clap::Args)]
pub struct Overrides {
    /// Change a setting, such as caps.count=10 or strict=true. May be repeated
    #[arg(long, value_name = "NAME=VALUE")]
    set: Vec<String>,
}

impl Overrides {
    pub fn apply(&self, settings: Settings) -> Result<Settings> {
        self.set.iter().try_fold(settings, |settings, line| {
            settings.with(line).map_err(|flaw| anyhow!("--set {line}: {flaw}"))
        })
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
