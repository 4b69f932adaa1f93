//! Encoding with postcard, for the paths that every transfer takes.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// Appends the postcard encoding of `value` to `buffer`.
pub fn encode(value: &impl Serialize, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(buffer)).expect("a vector takes anything");
}

/// Lends the postcard encoding of `value` to `take`, such as a hash. A short one is never allocated.
#[inline]
pub fn with_encoding<T>(value: &impl Serialize, take: impl FnOnce(&[u8]) -> T) -> T {
    // This holds a ticket with the longest keys.
    if let Ok(bytes) = postcard::to_slice(value, &mut [0; 192]) {
        return take(bytes);
    }
    let mut bytes = Vec::new();
    encode(value, &mut bytes);
    take(&bytes)
}

/// postcard's own flavours call `memcpy` for each integer, which costs more than its few bytes.
struct Append<'a>(&'a mut Vec<u8>);

/// The longest that a `u64` gets.
const VARINT_BYTES_MAX: usize = 10;

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= VARINT_BYTES_MAX {
            // The compiler turns `extend` into that call too.
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_value_of_any_length_is_lent_whole() {
        for value in (0..300).map(|length| vec![7_u8; length]) {
            assert_eq!(
                super::with_encoding(&value, <[u8]>::to_vec),
                postcard::to_stdvec(&value).unwrap()
            );
        }
    }
}
