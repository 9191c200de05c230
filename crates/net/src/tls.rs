//! TLS 1.3 with raw Ed25519 keys at both ends (RFC 7250): no certificates, authorities or resumption.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct, DistinguishedName,
    Error, PeerIncompatible, ServerConfig, ServerConnection, SignatureScheme,
};
use tallow_wire::{PublicKey, SecretKey};

use crate::passes::Pass;

/// Names the version of the framing and of every frame. Features are added in the greeting, and leave it as it is.
const ALPN: &[u8] = b"tallow/2";
/// Offered and never spoken. A listener of that version that is offered nothing it knows hangs up without a word.
const OLD_ALPN: &[u8] = b"tallow/1";

// The DER that precedes an Ed25519 key's 32 bytes (RFC 8410).
const PUBLIC_DER: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_DER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
});

pub struct Tls {
    client: ClientConfig,
    server: Arc<ServerConfig>,
    /// Whose passes its dials show.
    pub pass_holder: SecretKey,
}

impl Tls {
    pub fn new(key: &SecretKey) -> Self {
        Self::build(key).expect("the provider supports TLS 1.3 and Ed25519")
    }

    fn build(key: &SecretKey) -> Result<Self, Error> {
        let secret = PrivatePkcs8KeyDer::from([SECRET_DER, key.seed()].concat());
        let public = CertificateDer::from([PUBLIC_DER, &key.public().0].concat());
        let signer = PROVIDER.key_provider.load_private_key(secret.into())?;
        let identity = Arc::new(CertifiedKey::new(vec![public], signer));

        let mut client = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Verifier { pinned: None }))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.clone())));
        client.alpn_protocols = vec![ALPN.into(), OLD_ALPN.into()];
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(Verifier { pinned: None }))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.alpn_protocols = vec![ALPN.into()];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(Self { client, server: Arc::new(server), pass_holder: key.clone() })
    }

    pub fn dial(&self, pinned: PublicKey) -> Result<Connection, Error> {
        let mut config = self.client.clone();
        config.dangerous().set_certificate_verifier(Arc::new(Verifier { pinned: Some(pinned) }));
        let name = Pass::new(&self.pass_holder, pinned).server_name();
        ClientConnection::new(Arc::new(config), name.try_into().expect("a pass is a valid name"))
            .map(Connection::Client)
    }

    pub fn accept(&self) -> Result<Connection, Error> {
        ServerConnection::new(self.server.clone()).map(Connection::Server)
    }
}

/// The key that the other end proved in a finished handshake.
pub fn proven_key(tls: &Connection) -> Result<PublicKey, Error> {
    if tls.alpn_protocol() != Some(ALPN) {
        return Err(Error::NoApplicationProtocol);
    }
    parse_key(tls.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoCertificatesPresented)?)
}

fn parse_key(der: &[u8]) -> Result<PublicKey, Error> {
    let bytes = der.strip_prefix(PUBLIC_DER).and_then(|bytes| bytes.try_into().ok());
    bytes.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Takes the pinned key, or any key if there is none. Either way the other end must sign with it.
#[derive(Debug)]
struct Verifier {
    pinned: Option<PublicKey>,
}

impl Verifier {
    fn check(&self, der: &[u8]) -> Result<(), Error> {
        let key = parse_key(der)?;
        if self.pinned.is_some_and(|pinned| pinned != key) {
            return Err(Error::General(format!(
                "the other end has the key {key}, which is not the pinned one"
            )));
        }
        Ok(())
    }
}

/// The part that rustls's two verifier traits share.
macro_rules! raw_ed25519_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(key).map(|()| ServerCertVerified::assertion())
    }

    raw_ed25519_signatures!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(key).map(|()| ClientCertVerified::assertion())
    }

    raw_ed25519_signatures!();
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::Fault;
    use crate::connection::{self, READ_BUDGET};

    /// What each end makes of the other, with the dialler first. An end that finds fault hangs up.
    fn verdicts(dialler: &Tls, listener: &Tls, pinned: PublicKey) -> [String; 2] {
        let port = TcpListener::bind("127.0.0.1:0").unwrap();
        let sockets = (TcpStream::connect(port.local_addr().unwrap()).unwrap(), port.accept().unwrap().0);
        let mut ends =
            [(sockets.0, dialler.dial(pinned)), (sockets.1, listener.accept())].map(|(socket, tls)| {
                socket.set_nonblocking(true).unwrap();
                Ok(connection::Connection::new(mio::net::TcpStream::from_std(socket), tls.unwrap()).unwrap())
            });
        while ends.iter().any(Result::is_ok) {
            for end in &mut ends {
                let Ok(connection) = end else { continue };
                let read = connection
                    .write()
                    .and_then(|()| connection.read(&mut [0; 4096], READ_BUDGET, &mut |_| ()));
                match read.and_then(|_| connection.proven_key()) {
                    Ok(None) => {}
                    Ok(Some(_)) => *end = Err("accepted".into()),
                    Err(fault) => *end = Err(fault.to_string()),
                }
            }
        }
        ends.map(|end| end.err().unwrap())
    }

    #[test]
    fn a_process_of_the_first_version_is_refused_by_name() {
        let key = SecretKey::from_seed([1; 32]);
        let (new, mut old) = (Tls::new(&key), Tls::new(&key));
        old.client.alpn_protocols = vec![OLD_ALPN.into()];
        Arc::make_mut(&mut old.server).alpn_protocols = vec![OLD_ALPN.into()];
        let wrong_version = Fault::WrongVersion.to_string();
        assert_eq!(verdicts(&old, &new, key.public()), [wrong_version.as_str(); 2]);
        assert_eq!(verdicts(&new, &old, key.public())[0], wrong_version);
    }
}
