//! The settings document must name every setting, with its true default, and nothing else.

use std::collections::BTreeMap;

use serde_json::Value;
use tollgate_wire::Settings;

fn flatten(prefix: &str, table: &Value, defaults: &mut BTreeMap<String, String>) {
    for (name, value) in table.as_object().unwrap() {
        match value {
            Value::Object(_) => flatten(&format!("{prefix}{name}."), value, defaults),
            Value::Null => _ = defaults.insert(format!("{prefix}{name}"), "unset".into()),
            _ => _ = defaults.insert(format!("{prefix}{name}"), value.to_string()),
        }
    }
}

#[test]
fn every_setting_is_documented_with_its_default() {
    let mut defaults = BTreeMap::new();
    flatten("", &serde_json::to_value(Settings::default()).unwrap(), &mut defaults);
    // These are not written while they are unset.
    for name in ["families", "homes", "store_copy"] {
        defaults.entry(name.into()).or_insert("unset".into());
    }

    let rows = include_str!("../../../docs/settings.md").lines().filter_map(|line| {
        let (name, rest) = line.strip_prefix("| `")?.split_once("` | ")?;
        Some((name.to_owned(), rest.split_once(" |")?.0.to_owned()))
    });
    assert_eq!(
        rows.collect::<BTreeMap<_, _>>(),
        defaults,
        "docs/settings.md (left) is out of date"
    );
}
