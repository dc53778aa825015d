//! Mutual TLS between nodes, and TLS on public listeners.
//!
//! An identity certificate has one DNS name, `NAME.ROLE.livetier.internal`. Nodes verify that name
//! and ignore the address, so a proxy or a NAT can be on any link. The certificate of an `https`
//! listener is a separate one with no such name.
//!
//! The members of a pool share the pool's certificate. Each sends its own name after the handshake,
//! as one byte for the length and then the name.

use std::{
    collections::{HashSet, VecDeque},
    io,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustls::{
    CipherSuite, ClientConfig, RootCertStore, ServerConfig,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::{oneshot, watch},
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use crate::{
    Config, NodeConfig, Role, certificate::HttpsCertificate, config::is_member_name,
    configure_node_socket, read_text_file,
};

/// The time limit of a TLS handshake.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PENDING_HANDSHAKES: usize = 2048;
const IDENTITY_SUFFIX: &str = ".livetier.internal";

/// The name and role in a node's certificate.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Identity {
    pub name: String,
    pub role: Role,
    /// The name in the certificate of a pool's member.
    pub pool_name: Option<String>,
}

/// A node's certificates. Clones share them, and new connections use the latest reloaded files.
#[derive(Clone, Debug)]
pub struct NodeTls {
    credentials: watch::Sender<Credentials>,
    /// Dropping a sender aborts that server handshake. The oldest is first.
    handshakes: Arc<Mutex<VecDeque<oneshot::Sender<()>>>>,
}

impl Identity {
    /// The DNS name that represents this identity in a certificate.
    pub fn to_dns_name(&self) -> String {
        format!("{}.{}{IDENTITY_SUFFIX}", self.name, self.role)
    }

    fn from_certificate(certificate: &CertificateDer) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let dns_name = certificate.valid_dns_names().next()?;
        let (name, role) = dns_name.strip_suffix(IDENTITY_SUFFIX)?.split_once('.')?;
        Some(Self {
            pool_name: None,
            name: name.to_owned(),
            role: role.parse().ok()?,
        })
    }
}

impl NodeConfig {
    /// The identity that this node's certificate must have.
    pub fn identity(&self) -> Identity {
        Identity {
            pool_name: None,
            name: self.name.clone(),
            role: self.role,
        }
    }
}

impl NodeTls {
    /// Reads the certificate authorities and the certificates of `node`.
    pub fn load(config: &Config, node: &NodeConfig) -> Result<Self> {
        Ok(Self {
            credentials: watch::Sender::new(Credentials::load(config, node)?),
            handshakes: Arc::default(),
        })
    }

    /// Runs the client handshake on `stream`. It fails unless the server is `peer`.
    pub async fn connect_peer(
        &self,
        stream: TcpStream,
        peer: &Identity,
    ) -> io::Result<client::TlsStream<TcpStream>> {
        configure_node_socket(&stream)?;
        let server_name = ServerName::try_from(peer.to_dns_name()).map_err(io::Error::other)?;
        let connector = TlsConnector::from(self.credentials.borrow().client.clone());
        let mut stream =
            timeout(HANDSHAKE_TIMEOUT, connector.connect(server_name, stream)).await??;
        self.send_member_name(&mut stream).await?;
        Ok(stream)
    }

    /// Follows a client's handshake. It sends nothing unless this node is a member of a pool.
    pub async fn send_member_name(&self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let Some(name) = self.credentials.borrow().member_name.clone() else {
            return Ok(());
        };
        let message = [&[name.len() as u8], name.as_bytes()].concat();
        stream.write_all(&message).await
    }

    /// Runs the server handshake on `stream`. It fails unless the client has one of
    /// `allowed_roles` and is listed in the current configuration.
    pub async fn accept_peer(
        &self,
        stream: TcpStream,
        allowed_roles: &[Role],
    ) -> io::Result<(server::TlsStream<TcpStream>, Identity)> {
        configure_node_socket(&stream)?;
        let acceptor = TlsAcceptor::from(self.credentials.borrow().server.clone());
        self.limit_handshake(async {
            let mut stream = acceptor.accept(stream).await?;
            let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
            let certified = self.authorize_peer(chain, allowed_roles)?;
            let identity = self.read_member_name(certified, &mut stream).await?;
            Ok((stream, identity))
        })
        .await
    }

    /// Runs a server's `handshake` until [`HANDSHAKE_TIMEOUT`], or until newer ones evict it.
    pub async fn limit_handshake<T>(
        &self,
        handshake: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        tokio::select! {
            result = timeout(HANDSHAKE_TIMEOUT, handshake) => result?,
            _ = self.register_handshake() => Err(io::Error::other("too many handshakes")),
        }
    }

    /// Returns the identity in a client's verified `chain`, if it has one of `allowed_roles` and is
    /// listed in the current configuration. [`Self::read_member_name`] must follow.
    pub fn authorize_peer(
        &self,
        chain: &[CertificateDer],
        allowed_roles: &[Role],
    ) -> io::Result<Identity> {
        let cause = match chain.first().and_then(Identity::from_certificate) {
            None => "the client certificate has no node identity".to_owned(),
            Some(peer) if !allowed_roles.contains(&peer.role) => {
                format!(
                    "{} has role {}, which this listener does not accept",
                    peer.name, peer.role
                )
            }
            Some(peer) if !self.credentials.borrow().listed_identities.contains(&peer) => {
                format!("{} {} is not in the configuration", peer.role, peer.name)
            }
            Some(peer) => return Ok(peer),
        };
        Err(io::Error::new(io::ErrorKind::PermissionDenied, cause))
    }

    /// Returns the identity of a client whose certificate has `certified`. If that is a pool, it reads the
    /// member's name from `stream`.
    pub async fn read_member_name(
        &self,
        certified: Identity,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Identity> {
        if !(self.credentials.borrow().pool_names).contains(&certified.name) {
            return Ok(certified);
        }
        let mut bytes = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut bytes).await?;
        let name = String::from_utf8_lossy(&bytes).into_owned();
        if !is_member_name(&certified.name, &name) {
            let cause = format!("{name:?} is not a name in the pool {}", certified.name);
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, cause));
        }
        Ok(Identity {
            name,
            role: certified.role,
            pool_name: Some(certified.name),
        })
    }

    /// Returns the current configuration of a client of another node.
    pub fn copy_client_config(&self) -> ClientConfig {
        ClientConfig::clone(&self.credentials.borrow().client)
    }

    /// Returns the current configuration of a server for other nodes, which must also call
    /// [`Self::authorize_peer`].
    pub fn copy_server_config(&self) -> ServerConfig {
        ServerConfig::clone(&self.credentials.borrow().server)
    }

    /// Waits until `peer`, or its pool, leaves the configuration, which revokes its open connections.
    pub async fn wait_until_removed(&self, peer: &Identity) {
        let mut changes = self.credentials.subscribe();
        let certified = Identity {
            name: peer.pool_name.as_ref().unwrap_or(&peer.name).clone(),
            role: peer.role,
            pool_name: None,
        };
        let is_removed =
            |credentials: &Credentials| !credentials.listed_identities.contains(&certified);
        let _ = changes.wait_for(is_removed).await;
    }

    /// Builds the TLS configuration of the `https` listener, with ALPN `h2` and `http/1.1` and
    /// session tickets. It follows certificate rotation, so build it once.
    pub fn build_public_config(&self) -> Result<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(build_crypto_provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(self.clone()));
        config.ignore_client_order = true;
        config.ticketer = aws_lc_rs::Ticketer::new()?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(config)
    }

    /// Fails with the reason for which clients refuse the certificate of the `https` listener now.
    pub fn check_https_certificate(&self) -> Result<()> {
        self.credentials.borrow().check_https_certificate()
    }

    /// Fails if that certificate names none of the hosts that the configuration gives to clients.
    pub fn check_https_name(&self) -> Result<()> {
        self.credentials
            .borrow()
            .https
            .iter()
            .try_for_each(HttpsCertificate::check_name)
    }

    /// Applies the members of `config`, and each of its certificates that is usable, so that no bad file
    /// delays a revocation. An `https` certificate that clients would refuse does not replace one that
    /// they accept. The error names a certificate that was not applied.
    pub fn reload(&self, config: &Config, node: &NodeConfig) -> Result<()> {
        let mut credentials = self.credentials.borrow().clone();
        let identity_result = Credentials::load_identity(config, node)
            .map(|loaded| credentials.replace_identity(loaded));
        let https_result = credentials.reload_https(config, node);
        credentials.set_members(config, node);
        self.credentials.send_replace(credentials);
        (identity_result.and(https_result)).context("the previous certificate stays in use")
    }

    pub(crate) fn get_authorities(&self) -> Vec<CertificateDer<'static>> {
        self.credentials.borrow().authorities.clone()
    }

    /// The earliest expiry among the certificates in use, in seconds since the Unix epoch.
    pub(crate) fn expiry_timestamp(&self) -> i64 {
        let credentials = self.credentials.borrow();
        let https_expiry = credentials
            .https
            .iter()
            .flat_map(HttpsCertificate::find_expiry_timestamp);
        https_expiry.fold(credentials.expiry_timestamp, i64::min)
    }

    /// The receiver resolves when newer handshakes evict this one.
    fn register_handshake(&self) -> oneshot::Receiver<()> {
        let mut handshakes = self.handshakes.lock();
        handshakes.retain(|handshake| !handshake.is_closed());
        if handshakes.len() >= MAX_PENDING_HANDSHAKES {
            handshakes.pop_front();
        }
        let (sender, eviction) = oneshot::channel();
        handshakes.push_back(sender);
        eviction
    }
}

impl ResolvesServerCert for NodeTls {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.credentials.borrow().https.as_ref()?.key.clone())
    }
}

/// Returns the aws-lc provider with AES-128-GCM, the cheapest cipher per byte, in first position.
pub fn build_crypto_provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|suite| {
        !matches!(
            suite.suite(),
            CipherSuite::TLS13_AES_128_GCM_SHA256
                | CipherSuite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256
                | CipherSuite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256
        )
    });
    Arc::new(provider)
}

/// Reads the certificate authorities in the PEM file at `path`.
pub fn read_root_store(path: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(path)? {
        roots
            .add(certificate)
            .with_context(|| path.display().to_string())?;
    }
    Ok(roots)
}

/// Reads the certificates in the PEM file at `path`. There is at least one.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(read_text_file(path)?.as_bytes())
        .collect::<Result<_, _>>()
        .with_context(|| format!("{} is not valid PEM", path.display()))?;
    ensure!(
        !certificates.is_empty(),
        "{} contains no certificate",
        path.display()
    );
    Ok(certificates)
}

#[derive(Clone, Debug)]
struct Credentials {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    https: Option<HttpsCertificate>,
    /// Of all nodes and pools.
    listed_identities: HashSet<Identity>,
    pool_names: Vec<String>,
    /// This node's name, if it is a member of a pool.
    member_name: Option<String>,
    authorities: Vec<CertificateDer<'static>>,
    /// Of the identity and the authority.
    expiry_timestamp: i64,
}

impl Credentials {
    fn check_https_certificate(&self) -> Result<()> {
        self.https
            .iter()
            .try_for_each(HttpsCertificate::check_usability)
    }

    fn load(config: &Config, node: &NodeConfig) -> Result<Self> {
        let mut credentials = Self::load_identity(config, node)?;
        credentials.reload_https(config, node)?;
        credentials.set_members(config, node);
        Ok(credentials)
    }

    fn replace_identity(&mut self, loaded: Self) {
        let https = self.https.take();
        *self = Self { https, ..loaded };
    }

    fn reload_https(&mut self, config: &Config, node: &NodeConfig) -> Result<()> {
        let https = (node.https.as_ref().map(|_| read_https_key(config, node))).transpose()?;
        if let Some((https, previous)) = https.as_ref().zip(self.https.as_ref())
            && https.key.cert != previous.key.cert
        {
            https.check_replacement(previous)?;
        }
        self.https = https;
        Ok(())
    }

    fn set_members(&mut self, config: &Config, node: &NodeConfig) {
        self.listed_identities = config.iter_entries().map(NodeConfig::identity).collect();
        self.pool_names = config.pools.iter().map(|pool| pool.name.clone()).collect();
        self.member_name = config.find_pool(&node.name).map(|_| node.name.clone());
    }

    /// Returns the authorities and the identity of `node`, without members or an `https` certificate.
    fn load_identity(config: &Config, node: &NodeConfig) -> Result<Self> {
        let provider = build_crypto_provider();
        let roots = Arc::new(read_root_store(&config.ca_certificate)?);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;

        let path = config.identity_path(&node.name);
        let identity = read_certified_key(&path, &path)?;
        let certificate = identity.end_entity_cert()?;
        verifier
            .verify_client_cert(certificate, &identity.cert[1..], UnixTime::now())
            .with_context(|| {
                format!(
                    "cannot verify {} with {}",
                    path.display(),
                    config.ca_certificate.display()
                )
            })?;
        let pool = config.find_pool(&node.name);
        ensure!(
            Identity::from_certificate(certificate) == Some(pool.unwrap_or(node).identity()),
            "{} was not issued to {} {}",
            path.display(),
            node.role,
            node.name
        );

        let mut expiry_timestamp = i64::MAX;
        let authorities = read_certificates(&config.ca_certificate)?;
        for certificate in [certificate, &authorities[0]] {
            let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
            expiry_timestamp = expiry_timestamp.min(certificate.validity().not_after.timestamp());
        }

        let resolver = Arc::new(SingleCertAndKey::from(identity));
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_cert_resolver(resolver.clone());
        let server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(resolver);
        Ok(Self {
            client: Arc::new(client),
            server: Arc::new(server),
            https: None,
            authorities,
            expiry_timestamp,
            listed_identities: HashSet::new(),
            pool_names: Vec::new(),
            member_name: None,
        })
    }
}

fn read_https_key(config: &Config, node: &NodeConfig) -> Result<HttpsCertificate> {
    let generated_path = config.https_certificate_path(&node.name);
    let chain_path = node.https_certificate.as_ref().unwrap_or(&generated_path);
    let key = read_certified_key(
        chain_path,
        node.https_private_key.as_ref().unwrap_or(chain_path),
    )?;
    HttpsCertificate::new(key, chain_path.clone(), config, node)
}

/// Reads a certificate chain and its private key from PEM files, which may be the same file.
pub fn read_certified_key(chain_path: &Path, key_path: &Path) -> Result<Arc<CertifiedKey>> {
    let chain = read_certificates(chain_path)?;
    let key = PrivateKeyDer::from_pem_slice(read_text_file(key_path)?.as_bytes())
        .with_context(|| format!("{} contains no private key", key_path.display()))?;
    CertifiedKey::from_der(chain, key, &build_crypto_provider())
        .map(Arc::new)
        .with_context(|| {
            format!(
                "cannot use the key in {} with {}",
                key_path.display(),
                chain_path.display()
            )
        })
}
