//! Which servers' certificates a client accepts.

use std::sync::{Arc, OnceLock};

use anyhow::anyhow;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, OtherError, RootCertStore, SignatureScheme};

const NO_AUTHORITIES: &str = "this host has no certificate authorities: install ca-certificates, or name a file of them in SSL_CERT_FILE";

/// Accepts what a listed certificate has signed, and a listed certificate itself, whatever its names and marks.
#[derive(Debug)]
pub struct Trust {
    provider: Arc<CryptoProvider>,
    /// The system's take milliseconds and memory to load, so that waits until a server shows a certificate.
    listed: OnceLock<Vec<CertificateDer<'static>>>,
    chains: OnceLock<Option<Arc<WebPkiServerVerifier>>>,
    /// What to do about a certificate that is refused.
    cure: &'static str,
    /// Asked about a certificate that this one refuses.
    beside: Option<Box<Self>>,
}

impl Trust {
    pub fn system() -> Self {
        Self::new(
            OnceLock::new(),
            "to trust it, add it to the system's authorities or name it in SSL_CERT_FILE",
        )
    }

    pub fn only(certificates: Vec<CertificateDer<'static>>) -> Self {
        let cure = "if the node's certificate was replaced, send it SIGHUP, or else name the one it serves with --ca";
        Self::new(certificates.into(), cure)
    }

    pub fn and_system(self) -> Self {
        Self { beside: Some(Box::new(Self::system())), ..self }
    }

    fn new(listed: OnceLock<Vec<CertificateDer<'static>>>, cure: &'static str) -> Self {
        Self {
            provider: Arc::new(aws_lc_rs::default_provider()),
            listed,
            chains: OnceLock::new(),
            cure,
            beside: None,
        }
    }

    pub fn into_config(self) -> ClientConfig {
        ClientConfig::builder_with_provider(self.provider.clone())
            .with_safe_default_protocol_versions()
            .expect("the default provider has the default versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self))
            .with_no_client_auth()
    }

    fn listed(&self) -> &[CertificateDer<'static>] {
        self.listed.get_or_init(|| rustls_native_certs::load_native_certs().certs)
    }

    fn chains(&self) -> Option<&WebPkiServerVerifier> {
        let build = || {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(self.listed().iter().cloned());
            let chains = WebPkiServerVerifier::builder_with_provider(roots.into(), self.provider.clone());
            // Whoever pays a pointer or sends a packet is not told why it failed, and could not mend it.
            chains.build().inspect_err(|_| tracing::error!("{NO_AUTHORITIES}, and restart")).ok()
        };
        self.chains.get_or_init(build).as_deref()
    }
}

fn refusal(cause: anyhow::Error) -> Error {
    Error::Other(OtherError(cause.into_boxed_dyn_error().into()))
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.listed().contains(own) {
            return Ok(ServerCertVerified::assertion());
        }
        let chains = self.chains().ok_or_else(|| refusal(anyhow!(NO_AUTHORITIES)))?;
        let verified = chains.verify_server_cert(own, intermediates, name, ocsp, now);
        let beside = || self.beside.as_ref()?.verify_server_cert(own, intermediates, name, ocsp, now).ok();
        verified
            .or_else(|error| beside().ok_or(error))
            .map_err(|error| refusal(anyhow!("{error}: {}", self.cure)))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(
            message,
            certificate,
            signature,
            &self.provider.signature_verification_algorithms,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(
            message,
            certificate,
            signature,
            &self.provider.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.provider.signature_verification_algorithms.supported_schemes()
    }
}
