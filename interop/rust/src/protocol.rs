//! The requests and responses of `../peer_test.go`.

use serde::{Deserialize, Serialize};
use serde_with::{base64::Base64, serde_as};

#[serde_as]
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct Request {
    pub operation: String,
    pub group: String,
    #[serde_as(as = "Base64")]
    pub signing_seed: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub signing_public_key: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub credential: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub derivation_epoch: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub leaf_extensions: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub group_extensions: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub message: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub tree: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub data: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub removed_key: Vec<u8>,
}

#[serde_as]
#[derive(Default, Serialize)]
#[serde(rename_all = "PascalCase")]
pub struct Response {
    pub error: String,
    /// Nanoseconds.
    pub elapsed: u64,
    #[serde_as(as = "Base64")]
    pub message: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub welcome: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub tree: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub data: Vec<u8>,
    #[serde_as(as = "Base64")]
    pub signing_seed: Vec<u8>,
    #[serde_as(as = "Vec<Base64>")]
    pub members: Vec<Vec<u8>>,
}
