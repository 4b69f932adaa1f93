//! Handshakes in memory, between everyone who might try one.

use std::{fs, os::unix::fs::PermissionsExt};

use rustls::{ClientConnection, Connection, ServerConnection};
use tempfile::TempDir;

use super::*;
use crate::{Cluster, Machine};

fn machine(name: &str) -> Machine {
    Machine { name: name.into(), host: "10.0.0.7".into(), zone: "a".into(), gateway_port: 7400 }
}

pub(super) fn cluster() -> Cluster {
    Cluster {
        id: "test".into(),
        revision: 1,
        dev: false,
        root_token_hash: None,
        restored_from: None,
        first_version: None,
        doublings: 0,
        machine_versions: Default::default(),
        settings: Default::default(),
        machines: vec![machine("a"), machine("b")],
        shards: Vec::new(),
    }
}

fn secrets() -> (TempDir, SecretsDir) {
    let dir = TempDir::new().unwrap();
    Secrets::generate(&cluster()).unwrap().write(dir.path()).unwrap();
    let secrets = SecretsDir::new(dir.path());
    (dir, secrets)
}

/// The accepting end, once both are content.
fn shake(
    dial: Arc<ClientConfig>,
    name: ServerName<'static>,
    accept: Arc<ServerConfig>,
) -> Result<Connection, rustls::Error> {
    let mut ends: [Connection; 2] =
        [ClientConnection::new(dial, name)?.into(), ServerConnection::new(accept)?.into()];
    for sender in [0, 1, 0] {
        let mut bytes = Vec::new();
        while ends[sender].write_tls(&mut bytes).unwrap() > 0 {}
        let mut bytes = &bytes[..];
        while !bytes.is_empty() {
            ends[1 - sender].read_tls(&mut bytes).unwrap();
            ends[1 - sender].process_new_packets()?;
        }
    }
    let [_, accepted] = ends;
    assert!(!accepted.is_handshaking());
    Ok(accepted)
}

#[test]
fn replicas_prove_their_machines_and_clients_prove_nothing() {
    let (_dir, secrets) = secrets();
    let (a, b) = (secrets.replica("a").unwrap(), secrets.replica("b").unwrap());
    let peer = shake(a.dial.clone(), replica_name(Some("b")), b.accept.clone()).unwrap();
    assert!(is_replica_on(&peer, "a") && !is_replica_on(&peer, "b"));
    assert!(shake(a.dial, replica_name(Some("a")), b.accept.clone()).is_err());
    let client = shake(secrets.client().unwrap(), replica_name(None), b.accept).unwrap();
    assert!(!is_replica_on(&client, "a"));
}

#[test]
fn a_gateway_cannot_speak_as_a_replica() {
    let (dir, secrets) = secrets();
    let (client, gateway) = (secrets.client().unwrap(), Arc::new(secrets.gateway("a").unwrap()));
    for host in ["10.0.0.7", "localhost", "127.0.0.1"] {
        shake(client.clone(), host.try_into().unwrap(), gateway.clone()).unwrap();
    }
    assert!(shake(client, replica_name(None), gateway).is_err());

    let pem = fs::read(dir.path().join("machines/a/gateway.pem")).unwrap();
    let roots = roots(&secrets.ca_pem().unwrap()).unwrap();
    let impostor = ReplicaTls::new(roots, Identity::from_pem(&pem).unwrap()).unwrap();
    assert!(
        shake(impostor.dial, replica_name(None), secrets.replica("b").unwrap().accept).is_err()
    );
}

#[test]
fn a_host_cannot_be_named_like_a_replica() {
    for host in ["Replica.Tollgate.invalid", "*.tollgate.invalid"] {
        let mut cluster = cluster();
        cluster.machines[0].host = host.into();
        assert!(matches!(Secrets::generate(&cluster), Err(TlsError::BadName(_))));
    }
}

#[test]
fn nothing_of_another_cluster_is_accepted() {
    let ((our_dir, ours), (their_dir, theirs)) = (secrets(), secrets());
    let accept = ours.replica("b").unwrap().accept;
    assert!(shake(theirs.client().unwrap(), replica_name(None), accept.clone()).is_err());

    let pem = fs::read(their_dir.path().join("machines/a/replica.pem")).unwrap();
    let roots = roots(&ours.ca_pem().unwrap()).unwrap();
    let impostor = ReplicaTls::new(roots, Identity::from_pem(&pem).unwrap()).unwrap();
    assert!(shake(impostor.dial, replica_name(None), accept).is_err());

    fs::write(our_dir.path().join("machines/a/replica.pem"), pem).unwrap();
    assert!(matches!(ours.replica("a"), Err(TlsError::Foreign(..))));
}

/// The library would search a chain for a path, which a made-up one draws out for seconds. A genuine
/// chain shows whether it is searched at all.
#[test]
fn neither_end_looks_at_intermediate_certificates() {
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

    let authority = |name: &str| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        (params, KeyPair::generate().unwrap())
    };
    let ((root, root_key), (middle, middle_key)) = (authority("root"), authority("middle"));
    let roots = roots(root.self_signed(&root_key).unwrap().pem().as_bytes()).unwrap();
    let root = Issuer::new(root, root_key);
    let intermediate = middle.signed_by(&middle_key, &root).unwrap().pem();
    let replica = |issuer: &Issuer<KeyPair>| {
        let (params, key) =
            (CertificateParams::new([REPLICA.into()]), KeyPair::generate().unwrap());
        let own = params.unwrap().signed_by(&key, issuer).unwrap().pem();
        let pem = own + &intermediate + &key.serialize_pem();
        ReplicaTls::new(roots.clone(), Identity::from_pem(pem.as_bytes()).unwrap()).unwrap()
    };
    let (direct, indirect) = (replica(&root), replica(&Issuer::new(middle, middle_key)));
    let connects = |from: &ReplicaTls, to: &ReplicaTls| {
        shake(from.dial.clone(), replica_name(None), to.accept.clone()).is_ok()
    };
    assert!(connects(&direct, &direct));
    assert!(!connects(&indirect, &direct));
    assert!(!connects(&direct, &indirect));
}

#[test]
fn a_machine_can_be_added_later_and_needs_only_its_own_keys() {
    let (dir, secrets) = secrets();
    let old = secrets.replica("a").unwrap();
    secrets.certify(&cluster(), &machine("c")).unwrap();
    fs::remove_file(dir.path().join("ca.key")).unwrap();
    fs::remove_dir_all(dir.path().join("machines/a")).unwrap();
    let peer = shake(secrets.replica("c").unwrap().dial, replica_name(None), old.accept).unwrap();
    assert!(is_replica_on(&peer, "c"));
}

#[test]
fn a_machine_with_a_new_host_gets_a_new_certificate_for_its_gateway_alone() {
    let (dir, secrets) = secrets();
    let replica_pem = || fs::read(dir.path().join("machines/a/replica.pem")).unwrap();
    let (before, moved) = (replica_pem(), Machine { host: "a.test".into(), ..machine("a") });
    assert!(secrets.gateway_names_host(&machine("a")).unwrap());
    assert!(!secrets.gateway_names_host(&moved).unwrap());
    for is_new in [true, false] {
        assert_eq!(secrets.certify(&cluster(), &moved).unwrap(), is_new);
    }
    let gateway = Arc::new(secrets.gateway("a").unwrap());
    shake(secrets.client().unwrap(), "a.test".try_into().unwrap(), gateway).unwrap();
    assert_eq!(replica_pem(), before);
}

#[test]
fn keys_are_private_and_never_overwritten() {
    let (dir, _) = secrets();
    for file in ["ca.key", "machines/a/replica.pem", "machines/a/gateway.pem"] {
        let mode = fs::metadata(dir.path().join(file)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{file}");
    }
    assert!(Secrets::generate(&cluster()).unwrap().write(dir.path()).is_err());
}
