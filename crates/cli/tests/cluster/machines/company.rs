//! A gateway that serves a company's own certificate.

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, date_time_ymd,
};

use super::{rotation::trusting, *};

const NAME: &str = "pay.example.test";

/// A root, and a chain with an intermediate and its key.
struct Company {
    root: String,
    chain: String,
    key: String,
    /// A copy of the root that an older one has signed, and that expired in 2021.
    cross_signed: String,
}

fn authority(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params
}

impl Company {
    fn new(names: &[&str], last_year: i32) -> Self {
        Self::with_intermediate(names, last_year, 4000)
    }

    fn with_intermediate(names: &[&str], last_year: i32, intermediates_last_year: i32) -> Self {
        let [root, middle, key] = [(); 3].map(|()| KeyPair::generate().unwrap());
        let older = CertifiedIssuer::self_signed(authority("older"), KeyPair::generate().unwrap());
        let mut params = authority("root");
        params.not_after = date_time_ymd(2021, 1, 1);
        let cross_signed = params.signed_by(&root, &older.unwrap()).unwrap().pem();
        let root = CertifiedIssuer::self_signed(authority("root"), root).unwrap();
        let mut params = authority("middle");
        params.not_after = date_time_ymd(intermediates_last_year, 1, 1);
        let middle = CertifiedIssuer::signed_by(params, middle, &root).unwrap();
        let names = Vec::from_iter(names.iter().map(|&name| name.into()));
        let mut own = CertificateParams::new(names).unwrap();
        own.not_after = date_time_ymd(last_year, 1, 1);
        let chain = own.signed_by(&key, &middle).unwrap().pem() + &middle.pem();
        Self { root: root.pem(), chain, key: key.serialize_pem(), cross_signed }
    }
}

impl Site {
    async fn until_only_the_company_certificate_is_wrong(&self) {
        until(async || self.run("status --check --no-gateways").await, |it| it.code == Some(0))
            .await;
        // That is said only of a gateway which reaches every leader.
        let says_so = |it: &Ran| it.stdout.contains("its company certificate has expired");
        until(async || self.run("status").await, says_so).await;
    }
}

/// The files for a cluster of one machine, `a`, which has not started.
async fn one_machine() -> Site {
    let site = Site::new(ALL).await;
    let init = format!("init {} --shards 1 --replicas 1 --base-port 12401", site.spec("a"));
    site.run(&init).await.says(0, "Wrote");
    site
}

#[tokio::test]
async fn the_check_fails_once_a_companys_intermediate_certificate_has_expired() {
    let mut site = one_machine().await;
    let Company { chain, key, .. } = Company::with_intermediate(&[NAME], 3000, 2021);
    fs::write(site.scratch.path().join("both.pem"), chain + &key).unwrap();
    site.up("a", "--found --gateway-cert both.pem");
    let is_settled = |it: &Ran| it.code == Some(0) || it.stdout.contains("has expired");
    let checked = until(async || site.run("status --check").await, is_settled).await;
    assert!(checked.code != Some(0), "the check passes");
    checked.says(3, "company certificate on a expired at 2021-01-01");
}

/// What the check says of a gateway whose certificate begins in `first_year`, and has `rest` for its chain.
async fn check_with(issuer: &CertifiedIssuer<'_, KeyPair>, first_year: i32, rest: &str) -> Ran {
    let mut site = Site::new(ALL).await;
    let init = format!("init {} --shards 1 --replicas 1 --base-port 12401", site.spec("a"));
    site.run(&init).await.says(0, "Wrote");
    let mut own = CertificateParams::new([NAME.into()]).unwrap();
    own.not_before = date_time_ymd(first_year, 1, 1);
    own.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate().unwrap();
    let both = own.signed_by(&key, issuer).unwrap().pem() + rest + &key.serialize_pem();
    fs::write(site.scratch.path().join("both.pem"), both).unwrap();
    site.up("a", "--found --gateway-cert both.pem");
    let is_settled = |it: &Ran| it.code == Some(0) || it.stdout.contains("its company certificate");
    until(async || site.run("status --check").await, is_settled).await
}

fn self_signed(last_year: i32) -> CertifiedIssuer<'static, KeyPair> {
    let mut params = authority("root");
    params.not_after = date_time_ymd(last_year, 1, 1);
    CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

#[tokio::test]
async fn the_check_fails_while_a_companys_certificate_is_not_yet_valid() {
    check_with(&self_signed(4000), 3000, "").await.says(3, "is not valid yet");
}

#[tokio::test]
async fn an_issuers_renewal_under_another_key_does_not_hide_its_expiry() {
    let root = self_signed(4000);
    let [expired, renewed] = [2021, 4000].map(|last_year| {
        let mut params = authority("middle");
        params.not_after = date_time_ymd(last_year, 1, 1);
        CertifiedIssuer::signed_by(params, KeyPair::generate().unwrap(), &root).unwrap()
    });
    let checked = check_with(&expired, 2020, &(expired.pem() + &renewed.pem())).await;
    checked.says(3, "company certificate on a expired at 2021-01-01");
}

#[tokio::test]
async fn a_companys_own_root_earns_a_warning() {
    let root = self_signed(2021);
    check_with(&root, 2020, &root.pem()).await.says(0, "certificate on a expired at 2021-01-01");
}

#[tokio::test]
async fn an_expired_cross_signed_root_earns_a_warning_and_blocks_no_renewal() {
    let mut site = one_machine().await;
    let path = site.scratch.path().join("both.pem");
    let renew_until = |year| {
        let Company { chain, key, cross_signed, .. } = Company::new(&[NAME], year);
        fs::write(&path, chain + &cross_signed + &key).unwrap();
    };
    renew_until(2020);
    site.up("a", "--found --gateway-cert both.pem");
    site.until_only_the_company_certificate_is_wrong().await;
    renew_until(3000);
    let checked = until(async || site.run("status --check").await, |it| it.code == Some(0)).await;
    checked.says(0, "intermediate certificate on a expired at 2021-01-01");
}

#[tokio::test]
async fn a_companys_certificate_is_served_and_renewed_with_no_restart() {
    let mut site = one_machine().await;
    let (dir, machine) = (site.scratch.path().to_owned(), site.cluster().machines.remove(0));
    let save = |name: &str, text: &str| fs::write(dir.join(name), text).unwrap();
    let is_served = async |root: &str, host: &str| {
        let http = trusting(root.as_bytes()).resolve(NAME, machine.gateway().parse().unwrap());
        let url = format!("https://{host}:{}/healthz", machine.gateway_port);
        http.build().unwrap().get(url).send().await.is_ok()
    };
    let ours = fs::read_to_string(dir.join("secrets/ca.pem")).unwrap();
    let (first, second) = (Company::new(&[NAME], 3000), Company::new(&[NAME, &machine.host], 3000));
    let expired = Company::new(&[NAME], 2020);

    let flags = "--found --gateway-cert chain.pem --gateway-key key.pem";
    Ran::of(site.up_command("a", flags)).await.says(1, "cannot read chain.pem");
    save("chain.pem", &expired.chain);
    save("key.pem", &first.key);
    Ran::of(site.up_command("a", flags)).await.says(1, "key.pem: the key belongs to none");
    let nameless = Company::new(&[], 3000);
    save("both.pem", &(nameless.chain + &nameless.key));
    Ran::of(site.up_command("a", "--gateway-cert both.pem"))
        .await
        .says(1, "no subject alternative");
    assert!(!dir.join("a").exists());

    // The ledger must start although this one has expired.
    save("key.pem", &expired.key);
    site.up("a", flags);
    site.until_only_the_company_certificate_is_wrong().await;
    site.run("status").await.says(0, "company certificate on a expired at 2020-01-01");
    assert!(site.get_from_a("/metrics").await.contains("{kind=\"company\"} 1577836800\n"));

    save("chain.pem", &first.chain);
    save("key.pem", &first.key);
    until(async || is_served(&first.root, NAME).await, |&it| it).await;
    assert!(is_served(&ours, &machine.host).await);

    // Neither half a renewal nor one that has expired takes its place.
    save("chain.pem", &expired.chain[..200]);
    site.until_logged("a", "chain.pem: a certificate or key in it is damaged or cut short").await;
    save("chain.pem", &expired.chain);
    save("key.pem", &expired.key);
    site.until_logged("a", "chain.pem: the company certificate expired at").await;
    site.run("cert rotate").await.says(0, "Done");
    assert!(is_served(&first.root, NAME).await);

    // Tollgate's own commands still get the cluster's, though this one has the machine's host too.
    save("key.pem", &second.key);
    save("chain.pem", &second.chain);
    until(async || is_served(&second.root, NAME).await, |&it| it).await;
    assert!(is_served(&second.root, &machine.host).await);
    site.healthy().await;
}
