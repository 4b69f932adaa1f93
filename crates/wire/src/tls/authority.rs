//! A cluster's certificate authority: what it signs, for itself and for machines.

use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose as Purpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
    PKCS_ECDSA_P256_SHA256, PublicKeyData, SanType,
};

use super::{
    Certificate, Kind, REPLICA, Roots, Series, TlsError,
    certificate::{DAY, removals_name, series_name},
    replica_name,
};
use crate::{Cluster, Machine};

/// How long a machine's certificates last, unless the operator says otherwise.
pub const MACHINE_LIFETIME: Duration = DAY.saturating_mul(365);
const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(3_650);
/// A certificate is valid from this long before it was made, for machines whose clocks are behind.
const BACKDATING: Duration = DAY;

/// An authority whose key we have.
pub(super) struct Authority {
    pub key: KeyPair,
    pub own: Certificate,
}

/// A machine's two certificates, each in one PEM text with its key.
pub(super) struct Issued {
    pub replica: String,
    pub gateway: String,
}

impl Authority {
    pub fn generate(cluster: &Cluster) -> Result<Self, TlsError> {
        let (key, now) = (new_key()?, SystemTime::now());
        let public_key = key.subject_public_key_info();
        // Clients find an authority by its name, so each has another.
        let subject =
            format!("Tollgate {} {}", cluster.id, &blake3::hash(&public_key).to_hex()[..16]);
        let own = Certificate {
            series: 0,
            removals: 0,
            starts: now - BACKDATING,
            expires: now + AUTHORITY_LIFETIME,
            issuer: subject.clone(),
            subject,
            key_id: None,
            issuers_key_id: None,
            public_key,
            has_names: true,
            names_an_address: false,
        };
        Ok(Self { key, own })
    }

    /// The one of `roots` that has this key.
    pub fn find(roots: &Roots, key_pem: &[u8]) -> Result<Self, TlsError> {
        let key = KeyPair::try_from(&super::identity::key(key_pem)?)?;
        let public_key = key.subject_public_key_info();
        let own = roots.authorities.iter().find(|it| it.public_key == public_key);
        Ok(Self { own: own.ok_or(TlsError::UnknownAuthority)?.clone(), key })
    }

    /// Its own certificate, accepting machines from this series on. The name, key and dates stay the
    /// same, so a client that has an earlier one goes on working.
    pub fn pem(&self, oldest: Series) -> Result<String, TlsError> {
        self.pem_after_removals(oldest, 0)
    }

    /// Its own certificate, which also says how many removed machines have only earlier series.
    ///
    /// A name constraint excludes those series, so that a client which knows nothing of them refuses them too.
    pub fn pem_after_removals(&self, oldest: Series, removals: u32) -> Result<String, TlsError> {
        let mut params = self.params(oldest)?;
        if removals > 0 {
            params.subject_alt_names.push(SanType::DnsName(removals_name(removals).try_into()?));
        }
        let earlier = (0..oldest).map(|series| GeneralSubtree::DnsName(series_name(series)));
        params.name_constraints = (oldest > 0).then(|| NameConstraints {
            permitted_subtrees: Vec::new(),
            excluded_subtrees: earlier.collect(),
        });
        Ok(params.self_signed(&self.key)?.pem())
    }

    /// Whether it is from before rotations, and so has signed certificates that bear no series.
    pub fn predates_series(&self) -> bool {
        self.own.expires > self.own.starts + 2 * AUTHORITY_LIFETIME
    }

    fn params(&self, oldest: Series) -> Result<CertificateParams, TlsError> {
        let mut params = CertificateParams::new([series_name(oldest)])?;
        params.distinguished_name.push(DnType::CommonName, &self.own.subject);
        params.serial_number = Some((u64::from(oldest) + 1).into());
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params.not_before = self.own.starts.into();
        params.not_after = self.own.expires.into();
        Ok(params)
    }

    /// New keys and certificates for a machine. They expire no later than the authority.
    pub fn issue(
        &self,
        machine: &Machine,
        series: Series,
        lifetime: Duration,
    ) -> Result<Issued, TlsError> {
        let Machine { name, host, .. } = machine;
        // Such a host would let the gateway's certificate pass for a replica's.
        if host.contains('*') || host.to_ascii_lowercase().contains(REPLICA) {
            return Err(TlsError::BadName(host.clone()));
        }
        self.own.check_dates(Kind::Authority)?;
        let (issuer, now) = (Issuer::new(self.params(series)?, &self.key), SystemTime::now());
        let lifetime = lifetime.min(self.own.expires.duration_since(now).unwrap_or_default());
        let sign = |subject: String, names: &[&str], purposes: &[Purpose]| {
            let names = names.iter().map(|&name| name.into()).chain([series_name(series)]);
            let mut params = CertificateParams::new(Vec::from_iter(names))?;
            params.distinguished_name.push(DnType::CommonName, subject);
            params.is_ca = IsCa::ExplicitNoCa;
            params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
            params.extended_key_usages = purposes.to_vec();
            params.use_authority_key_identifier_extension = true;
            params.not_before = (now - BACKDATING).into();
            params.not_after = (now + lifetime).into();
            let key = new_key()?;
            Ok::<_, TlsError>(params.signed_by(&key, &issuer)?.pem() + &key.serialize_pem())
        };
        Ok(Issued {
            replica: sign(
                format!("replicas on {name}"),
                &[REPLICA, &replica_name(Some(name)).to_str()],
                &[Purpose::ServerAuth, Purpose::ClientAuth],
            )?,
            gateway: sign(
                format!("gateway on {name}"),
                &[host, "localhost", "127.0.0.1", "::1"],
                &[Purpose::ServerAuth],
            )?,
        })
    }
}

/// Not the library's default, P-384: `ring` has no fast code for that curve, and a burst of
/// handshakes took seconds to clear.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

#[test]
fn a_certificate_is_good_from_a_day_before_it_was_made_until_it_expires() {
    use rustls::{client::danger::ServerCertVerifier, pki_types::UnixTime};

    let cluster = super::tests::cluster();
    let authority = Authority::generate(&cluster).unwrap();
    let verifier = Roots::from_pem(authority.pem(0).unwrap().as_bytes()).unwrap().verifier();
    let is_good = |lifetime, hours_from_now: i64| {
        let issued = authority.issue(&cluster.machines[0], 0, lifetime).unwrap();
        let own = &super::identity::certificates(issued.replica.as_bytes()).unwrap()[0];
        let clock_s = UnixTime::now().as_secs().strict_add_signed(3_600 * hours_from_now);
        let clock = UnixTime::since_unix_epoch(Duration::from_secs(clock_s));
        verifier.verify_server_cert(own, &[], &replica_name(None), &[], clock).is_ok()
    };
    let verdicts = [-25, -23, 364 * 24, 366 * 24].map(|hours| is_good(MACHINE_LIFETIME, hours));
    assert_eq!(verdicts, [false, true, true, false]);
    // None outlasts its authority.
    assert!(is_good(Duration::MAX, 3_649 * 24) && !is_good(Duration::MAX, 3_651 * 24));
}

#[test]
fn handshakes_use_only_curves_that_are_fast() {
    let groups: Vec<_> = super::provider().kx_groups.iter().map(|group| group.name()).collect();
    assert_eq!(groups, [rustls::NamedGroup::X25519, rustls::NamedGroup::secp256r1]);
    let key = KeyPair::from_pem(&new_key().unwrap().serialize_pem()).unwrap();
    assert_eq!(key.algorithm(), &PKCS_ECDSA_P256_SHA256);
}
