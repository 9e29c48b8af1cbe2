//! A member of one group, on mls-rs with AWS-LC.

use anyhow::{Context, Result, bail};
use mls_rs::client_builder::MlsConfig;
use mls_rs::group::{ExportedTree, ReceivedMessage};
use mls_rs::identity::SigningIdentity;
use mls_rs::identity::basic::{BasicCredential, BasicIdentityProvider};
use mls_rs::mls_rules::{CommitOptions, DefaultMlsRules};
use mls_rs::{CipherSuite, Client, Group, MlsMessage};
use mls_rs_crypto_awslc::AwsLcCryptoProvider;

use crate::protocol::{Request, Response};

pub fn build_client(request: &Request) -> Client<impl MlsConfig + use<>> {
    let credential = BasicCredential::new(request.credential.clone()).into_credential();
    let identity = SigningIdentity::new(credential, request.signing_public_key.clone().into());
    let secret_key = [&request.signing_seed[..], &request.signing_public_key].concat();
    Client::builder()
        .crypto_provider(AwsLcCryptoProvider::default())
        .identity_provider(BasicIdentityProvider)
        .mls_rules(DefaultMlsRules::new().with_commit_options(CommitOptions::new().with_ratchet_tree_extension(false)))
        .signing_identity(identity, secret_key.into(), CipherSuite::CURVE25519_AES128)
        .build()
}

pub struct Peer<C: MlsConfig> {
    build_client: fn(&Request) -> Client<C>,
    client: Option<Client<C>>,
    group: Option<Group<C>>,
}

impl<C: MlsConfig> Peer<C> {
    pub fn new(build_client: fn(&Request) -> Client<C>) -> Self {
        Self { build_client, client: None, group: None }
    }

    pub fn handle_request(&mut self, request: &Request) -> Result<Response> {
        let client = self.client.get_or_insert_with(|| (self.build_client)(request));
        let mut response = Response::default();
        match request.operation.as_str() {
            "create_key_package" => {
                let key_package = client.generate_key_package_message(Default::default(), Default::default(), None)?;
                response.message = key_package.to_bytes()?;
            }
            "join_group" => {
                let tree = ExportedTree::from_bytes(&request.tree)?;
                let welcome = MlsMessage::from_bytes(&request.message)?;
                self.group = Some(client.join_group(Some(tree), &welcome, None)?.0);
            }
            _ => return handle_group_request(self.group.as_mut().context("no group")?, request),
        }
        Ok(response)
    }
}

fn handle_group_request(group: &mut Group<impl MlsConfig>, request: &Request) -> Result<Response> {
    let mut response = Response::default();
    match request.operation.as_str() {
        "create_commit" => {
            response.message = group.commit(Vec::new())?.commit_message.to_bytes()?;
            group.apply_pending_commit()?;
        }
        "process_message" => {
            let message = MlsMessage::from_bytes(&request.message)?;
            if let ReceivedMessage::ApplicationMessage(content) = group.process_incoming_message(message)? {
                response.data = content.data().to_vec();
            }
        }
        "describe_group" => response.data = group.epoch_authenticator()?.to_vec(),
        operation => bail!("unknown operation {operation:?}"),
    }
    Ok(response)
}
