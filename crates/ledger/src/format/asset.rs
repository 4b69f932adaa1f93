//! An asset is stored as its code.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use smol_str::SmolStr;

use crate::{Asset, asset::Assets};

stored_as! {
    Assets => StoredAssets,
}

impl Serialize for Asset {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if self.is_default() {
            to.serialize_str("")
        } else {
            self.with_code(|code| to.serialize_str(code))
        }
    }
}

impl<'de> Deserialize<'de> for Asset {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let code = SmolStr::deserialize(from)?;
        if code.is_empty() { Ok(Self::DEFAULT) } else { code.parse().map_err(D::Error::custom) }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Assets")]
struct StoredAssets {
    are_in_use: bool,
    issued: BTreeMap<Asset, i128>,
    /// It has a section of its own.
    #[serde(skip)]
    inherited: BTreeMap<Asset, i128>,
}
