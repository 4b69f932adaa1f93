//! `--memory`, the budget of a shared server.

use tollgate_server::MEMORY_BYTES_MIN;

#[derive(clap::Args)]
pub struct Memory {
    /// What a server's replicas may use together, such as 8GiB or 1536MiB [default: 4GiB, or three
    /// quarters of a container's limit if that is less]. A replica that has a process of its own has
    /// fixed limits instead
    #[arg(long, env = "TOLLGATE_MEMORY", value_name = "SIZE", value_parser = parse)]
    pub memory: Option<u64>,
}

fn parse(text: &str) -> Result<u64, String> {
    let in_unit = |(unit, size): (&str, u64)| {
        text.strip_suffix(unit)?.trim_end().parse::<u64>().ok()?.checked_mul(size)
    };
    match [("GiB", 1 << 30), ("MiB", 1 << 20)].into_iter().find_map(in_unit) {
        Some(bytes) if bytes >= MEMORY_BYTES_MIN => Ok(bytes),
        Some(_) => Err(format!("a server needs at least {}MiB", MEMORY_BYTES_MIN >> 20)),
        None => Err("give a whole number of GiB or MiB, such as 8GiB".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_needs_a_unit_and_must_not_be_tiny() {
        assert_eq!([parse("8GiB"), parse("1536 MiB")], [Ok(8 << 30), Ok(1536 << 20)]);
        for text in ["8", "8GB", "1.5GiB", "1023MiB", "99999999999999GiB"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
