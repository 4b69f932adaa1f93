//! Decoding JSON, with a [`Problem`] that points at what is wrong.

use serde::Deserialize;

use crate::api::{Code, Problem};

/// Decodes a JSON object. Serde alone would also fill a struct from an array, by position.
pub fn decode_object<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T, Problem> {
    if json.trim_ascii_start().starts_with(b"{") {
        return decode(json);
    }
    decode::<serde::de::IgnoredAny>(json)?;
    Err(Problem::new(Code::InvalidInput, "expected a JSON object").without_effect())
}

/// Decodes JSON.
pub fn decode<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T, Problem> {
    serde_json::from_slice(json).map_err(|error| {
        if !error.is_data() {
            let found = text_at(json, &error).unwrap_or_default();
            let detail = format_args!("not JSON: {error}{found}");
            return Problem::new(Code::MalformedJson, detail).without_effect();
        }
        // Keeping track of the field costs allocations, so only input that is bad pays for it.
        let mut again = serde_json::Deserializer::from_slice(json);
        let traced = serde_path_to_error::deserialize::<_, T>(&mut again).err();
        let detail = traced.map_or_else(|| error.to_string(), |traced| traced.to_string());
        Problem::new(Code::InvalidInput, detail).without_effect()
    })
}

/// Quotes the text at which parsing stopped. If an editor would hide its first character, or show
/// that like another, it gives the character's number.
fn text_at(json: &[u8], error: &serde_json::Error) -> Option<String> {
    if error.is_eof() {
        return json.trim_ascii().is_empty().then(|| "; the body is empty".into());
    }
    let line = json.split(|&byte| byte == b'\n').nth(error.line().checked_sub(1)?)?;
    let rest = line.get(error.column().checked_sub(1)?..)?.utf8_chunks().next()?.valid();
    Some(match rest.chars().next()? {
        ' '..='~' => format!(", where it has `{rest:.20}`"),
        unusual => format!(", where it has {unusual:?} (U+{:04X})", u32::from(unusual)),
    })
}
