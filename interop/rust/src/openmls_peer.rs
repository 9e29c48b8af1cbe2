//! An ordinary member or a sibling of a virtual client, on OpenMLS.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use openmls::components::vc_derivation_info::{
    EpochId, KeyPackageUpload, VC_COMPONENT_ID, assemble_vc_key_package_upload, process_vc_key_package_upload,
};
use openmls::messages::group_info::VerifiableGroupInfo;
use openmls::prelude::tls_codec::{DeserializeBytes, Serialize, VLBytes};
use openmls::prelude::*;
use openmls_basic_credential::SignatureKeyPair;
use openmls_rust_crypto::OpenMlsRustCrypto as Provider;

use crate::protocol::{Request, Response};

const SUITE: Ciphersuite = Ciphersuite::MLS_128_DHKEMX25519_AES128GCM_SHA256_Ed25519;
/// The MLS-Exporter label of the Ed25519 seed of a Korvel virtual client.
const SIGNING_KEY_LABEL: &str = "korvel signing key";

fn decode_exact<T: DeserializeBytes>(bytes: &[u8]) -> Result<T> {
    Ok(T::tls_deserialize_exact_bytes(bytes)?)
}

fn decode_or_default<T: DeserializeBytes + Default>(bytes: &[u8]) -> Result<T> {
    if bytes.is_empty() { Ok(T::default()) } else { decode_exact(bytes) }
}

fn build_join_config() -> MlsGroupJoinConfig {
    MlsGroupJoinConfig::builder().wire_format_policy(PURE_PLAINTEXT_WIRE_FORMAT_POLICY).build()
}

impl Request {
    fn build_signer(&self) -> SignatureKeyPair {
        SignatureKeyPair::from_raw(SignatureScheme::ED25519, self.signing_seed.clone(), self.signing_public_key.clone())
    }

    fn build_credential(&self) -> CredentialWithKey {
        CredentialWithKey {
            credential: BasicCredential::new(self.credential.clone()).into(),
            signature_key: self.signing_public_key.clone().into(),
        }
    }

    /// An ordinary member advertises no extension.
    fn build_capabilities(&self) -> Capabilities {
        let extensions = (!self.leaf_extensions.is_empty()).then_some(ExtensionType::AppDataDictionary);
        Capabilities::builder().extensions(extensions.into_iter().collect()).build()
    }

    fn decode_epoch_id(&self) -> Result<Option<EpochId>> {
        let encoded = VLBytes::from(self.derivation_epoch.clone()).tls_serialize_detached()?;
        (!self.derivation_epoch.is_empty()).then(|| decode_exact(&encoded)).transpose()
    }

    fn decode_body(&self) -> Result<MlsMessageBodyIn> {
        Ok(decode_exact::<MlsMessageIn>(&self.message)?.extract())
    }

    fn decode_group_info(&self) -> Result<VerifiableGroupInfo> {
        let MlsMessageBodyIn::GroupInfo(info) = self.decode_body()? else { bail!("Message is not a GroupInfo") };
        Ok(info)
    }
}

#[derive(Default)]
pub struct Peer {
    provider: Provider,
    groups: HashMap<String, MlsGroup>,
}

impl Peer {
    pub fn handle_request(&mut self, request: &Request) -> Result<Response> {
        let provider = &self.provider;
        // A commit that changes the leaf's signature key also needs the previous signer.
        if !request.derivation_epoch.is_empty() {
            request.build_signer().store(provider.storage())?;
        }
        let mut response = Response::default();
        let group = match request.operation.as_str() {
            "create_key_package" => return create_key_package(provider, request),
            "process_upload" => {
                process_vc_key_package_upload(provider, &decode_exact::<KeyPackageUpload>(&request.data)?)?;
                return Ok(response);
            }
            "create_group" => create_group(provider, request)?,
            "join_group" => join_group(provider, request)?,
            "follow_replacement" => follow_replacement(provider, request)?,
            "join_externally" => join_externally(provider, request, &mut response)?,
            _ => {
                let group = self.groups.get_mut(&request.group).context("unknown Group")?;
                return handle_group_request(provider, group, request);
            }
        };
        self.groups.insert(request.group.clone(), group);
        Ok(response)
    }
}

fn create_key_package(provider: &Provider, request: &Request) -> Result<Response> {
    let (signer, credential) = (request.build_signer(), request.build_credential());
    let builder = KeyPackage::builder()
        .leaf_node_capabilities(request.build_capabilities())
        .leaf_node_extensions(decode_or_default(&request.leaf_extensions)?);
    let mut response = Response::default();
    let bundle = match request.decode_epoch_id()? {
        None => builder.build(SUITE, provider, &signer, credential)?,
        Some(epoch_id) => {
            let mut batch = builder.build_vc_batch(SUITE, provider, &signer, credential, epoch_id.clone(), 1)?;
            let (bundle, info) = batch.key_packages.remove(0);
            let upload = assemble_vc_key_package_upload(provider.storage(), epoch_id, batch.generation, vec![info])?;
            response.data = upload.tls_serialize_detached()?;
            bundle
        }
    };
    response.message = MlsMessageOut::from(bundle.key_package().clone()).to_bytes()?;
    Ok(response)
}

fn create_group(provider: &Provider, request: &Request) -> Result<MlsGroup> {
    let mut builder = MlsGroup::builder()
        .ciphersuite(SUITE)
        .with_group_id(GroupId::from_slice(&request.data))
        .with_wire_format_policy(PURE_PLAINTEXT_WIRE_FORMAT_POLICY)
        .with_capabilities(request.build_capabilities())
        .with_group_context_extensions(decode_or_default(&request.group_extensions)?)
        .with_leaf_node_extensions(decode_or_default(&request.leaf_extensions)?)?;
    if let Some(epoch_id) = request.decode_epoch_id()? {
        builder = builder.vc_emulation(epoch_id);
    }
    Ok(builder.build(provider, &request.build_signer(), request.build_credential())?)
}

/// Joins from a Welcome, or from the GroupInfo of a group that a sibling created.
fn join_group(provider: &Provider, request: &Request) -> Result<MlsGroup> {
    let (config, tree) = (build_join_config(), Some(decode_exact(&request.tree)?));
    if let MlsMessageBodyIn::Welcome(welcome) = request.decode_body()? {
        let builder = StagedWelcome::build_from_welcome(provider, &config, welcome)?.replace_old_group();
        return Ok(builder.with_ratchet_tree(decode_exact(&request.tree)?).build()?.into_group(provider)?);
    }
    let epoch_id = request.decode_epoch_id()?.context("DerivationEpoch is empty")?;
    Ok(MlsGroup::vc_join_at_creation(provider, &config, request.decode_group_info()?, tree, epoch_id)?)
}

/// Joins by a Welcome and keeps the KeyPackage's seed for the other groups. OpenMLS deletes it on its first use.
fn follow_replacement(provider: &Provider, request: &Request) -> Result<MlsGroup> {
    let values = &provider.storage().values;
    let mut retained = values.read().expect("no thread panics with the lock").clone();
    retained.retain(|key, _| key.starts_with(b"RetainedKeyPackage"));
    let group = join_group(provider, request)?;
    values.write().expect("no thread panics with the lock").extend(retained);
    Ok(group)
}

/// OpenMLS removes a leaf that has the same signature key, so this also resyncs.
fn join_externally(provider: &Provider, request: &Request, response: &mut Response) -> Result<MlsGroup> {
    let leaf = LeafNodeParameters::builder()
        .with_capabilities(request.build_capabilities())
        .with_extensions(decode_or_default(&request.leaf_extensions)?);
    let mut builder = MlsGroup::external_commit_builder()
        .with_config(build_join_config())
        .with_ratchet_tree(decode_exact(&request.tree)?)
        .build_group(provider, request.decode_group_info()?, request.build_credential())?
        .leaf_node_parameters(leaf.build());
    if let Some(epoch_id) = request.decode_epoch_id()? {
        builder = builder.vc_emulation(provider.crypto(), provider.storage(), epoch_id)?;
    }
    let (group, bundle) = builder
        .load_psks(provider.storage())?
        .build(provider.rand(), provider.crypto(), &request.build_signer(), |_| true)?
        .finalize(provider)?;
    response.message = bundle.into_commit().to_bytes()?;
    Ok(group)
}

fn create_commit(provider: &Provider, group: &mut MlsGroup, request: &Request) -> Result<Response> {
    if !request.data.is_empty() {
        group.set_safe_aad(vec![SafeAadItem::new(VC_COMPONENT_ID, request.data.clone())])?;
    }
    let leaf_key = group.own_leaf().context("no own leaf")?.signature_key().as_slice().to_vec();
    let removed = group.members().find(|member| member.signature_key == request.removed_key);
    let mut builder =
        group.commit_builder().force_self_update(true).propose_removals(removed.map(|member| member.index));
    if !request.message.is_empty() {
        let MlsMessageBodyIn::KeyPackage(key_package) = request.decode_body()? else {
            bail!("Message is not a KeyPackage")
        };
        builder = builder.propose_adds([key_package.validate(provider.crypto(), ProtocolVersion::Mls10)?]);
    }
    if let Some(epoch_id) = request.decode_epoch_id()? {
        builder = builder.vc_emulation(provider.crypto(), provider.storage(), epoch_id)?;
    }
    let (builder, signer) = (builder.load_psks(provider.storage())?, request.build_signer());
    let built = if leaf_key == request.signing_public_key {
        builder.build(provider.rand(), provider.crypto(), &signer, |_| true)?
    } else {
        let previous_signer = SignatureKeyPair::read(provider.storage(), &leaf_key, SignatureScheme::ED25519)
            .context("the leaf's signature key is unknown")?;
        let bundle = NewSignerBundle { signer: &signer, credential_with_key: request.build_credential() };
        builder.build_with_new_signer(provider.rand(), provider.crypto(), &previous_signer, bundle, |_| true)?
    };
    let (commit, welcome, _) = built.stage_commit(provider)?.into_messages();
    group.merge_pending_commit(provider)?;
    Ok(Response {
        message: commit.to_bytes()?,
        welcome: welcome.map(|welcome| welcome.to_bytes()).transpose()?.unwrap_or_default(),
        ..Default::default()
    })
}

/// Returns the plaintext of an application message, and otherwise nothing.
fn process_message(provider: &Provider, group: &mut MlsGroup, encoded: &[u8]) -> Result<Vec<u8>> {
    let message = decode_exact::<MlsMessageIn>(encoded)?.try_into_protocol_message()?;
    match group.process_message(provider, message)?.into_content() {
        ProcessedMessageContent::ApplicationMessage(content) => return Ok(content.into_bytes()),
        ProcessedMessageContent::ProposalMessage(proposal) => {
            group.store_pending_proposal(provider.storage(), *proposal)?
        }
        ProcessedMessageContent::StagedCommitMessage(commit) => group.merge_staged_commit(provider, *commit)?,
        content => bail!("unexpected content {content:?}"),
    }
    Ok(Vec::new())
}

fn handle_group_request(provider: &Provider, group: &mut MlsGroup, request: &Request) -> Result<Response> {
    let mut response = Response::default();
    match request.operation.as_str() {
        "create_commit" => return create_commit(provider, group, request),
        "process_message" => response.data = process_message(provider, group, &request.message)?,
        "encrypt_message" => {
            let encrypted = group.create_unconfirmed_message(provider, &request.build_signer(), &request.data)?;
            response.message = encrypted.message.to_bytes()?;
            response.data = encrypted.generation_id.map(|id| id.as_slice().to_vec()).unwrap_or_default();
        }
        "export_group_info" => {
            response.message =
                group.export_group_info(provider.crypto(), &request.build_signer(), false)?.to_bytes()?;
            response.tree = group.export_ratchet_tree().tls_serialize_detached()?;
        }
        "describe_group" => {
            response.data = group.epoch_authenticator().as_slice().to_vec();
            response.members = group.members().map(|member| member.credential.serialized_content().to_vec()).collect();
        }
        "register_epoch" => {
            let epoch_id = group.register_vc_emulation_epoch(provider.crypto(), provider.storage())?;
            response.data = decode_exact::<VLBytes>(&epoch_id.tls_serialize_detached()?)?.into();
            response.signing_seed =
                group.export_secret(provider.crypto(), SIGNING_KEY_LABEL, &response.data, 32)?.to_vec();
        }
        operation => bail!("unknown operation {operation:?}"),
    }
    Ok(response)
}
