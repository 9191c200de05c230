//! The API's config as it is in force. SIGHUP replaces it.

use std::sync::Arc;

use anyhow::Context;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::ParsedCertificate;
use tokio_rustls::TlsAcceptor;

use crate::config::{ApiConfig, TlsConfig};

pub struct ApiSettings {
    pub config: ApiConfig,
    pub tls: Option<TlsAcceptor>,
}

impl ApiSettings {
    pub fn load(config: ApiConfig) -> anyhow::Result<Self> {
        Ok(Self { tls: config.tls.as_ref().map(acceptor).transpose()?, config })
    }

    /// A port speaks TLS, or does not, for as long as it is open.
    pub fn reload(&mut self, config: ApiConfig) -> anyhow::Result<()> {
        self.config = config;
        if let Some((old, files)) = self.tls.as_mut().zip(self.config.tls.as_ref()) {
            *old = acceptor(files).context("the API's certificate stays as it was")?;
        }
        Ok(())
    }
}

pub(super) fn acceptor(TlsConfig { certificate, key }: &TlsConfig) -> anyhow::Result<TlsAcceptor> {
    let chain: Vec<_> = CertificateDer::pem_file_iter(certificate)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read the API's certificate from {}", certificate.display()))?;
    chain.first().and_then(|own| ParsedCertificate::try_from(own).ok()).with_context(|| {
        format!(
            "{} must hold an X.509 version 3 certificate in PEM, which OpenSSL makes if it is given a subjectAltName",
            certificate.display()
        )
    })?;
    let key = PrivateKeyDer::from_pem_file(key).with_context(|| {
        format!("cannot read the API's key from {}, which must be PEM with no passphrase", key.display())
    })?;
    let config = ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key);
    Ok(Arc::new(config.context(
        "the API's certificate and key do not fit together: its own certificate comes first in the file",
    )?)
    .into())
}
