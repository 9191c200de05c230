//! The API's config as it is in force. SIGHUP replaces it.

use tokio_rustls::TlsAcceptor;

use super::listener::acceptor;
use crate::config::ApiConfig;

pub struct ApiSettings {
    pub config: ApiConfig,
    pub tls: Option<TlsAcceptor>,
}

impl ApiSettings {
    pub fn load(config: ApiConfig) -> anyhow::Result<Self> {
        Ok(Self { tls: config.tls.as_ref().map(acceptor).transpose()?, config })
    }

    /// A port speaks TLS, or does not, for as long as it is open.
    pub fn reload(&mut self, config: ApiConfig) {
        if let Some((old, files)) = self.tls.as_mut().zip(config.tls.as_ref()) {
            match acceptor(files) {
                Ok(new) => *old = new,
                Err(error) => tracing::error!("the API's certificate stays as it was: {error:#}"),
            }
        }
        self.config = config;
    }
}
