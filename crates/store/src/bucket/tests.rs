use std::{
    fs::{self, Permissions},
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
    process::Command,
};

use futures::future::join_all;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
    time::{Instant, sleep},
};

use super::{
    fake::{Fake, Weather},
    s3::S3,
    *,
};

const SECOND: Duration = Duration::from_secs(1);

fn open(url: &Url) -> Bucket {
    Bucket::open(url, Lane::Log).unwrap()
}

fn url_of(dir: &Path) -> Url {
    format!("file://{}", dir.display()).parse().unwrap()
}

fn new_folder(dir: &Path) -> Bucket {
    url_of(dir).create_folder().unwrap();
    open(&url_of(dir))
}

/// It only builds a client, and so makes no request.
fn s3(url: &Url, variables: &[(&str, &str)]) -> Result<S3> {
    let Place::S3(place) = &url.place else { unreachable!() };
    S3::new(
        place,
        variables.iter().map(|(name, value)| (format!("AWS_{name}").into(), value.into())),
    )
}

/// Bug 538.
#[test]
fn half_a_set_of_credentials_is_none() {
    let (url, local) =
        ("s3://b?endpoint=http://127.0.0.1:1".parse().unwrap(), "http://127.0.0.1:1");
    let sets: [&[_]; 3] = [
        &[("ACCESS_KEY_ID", "a"), ("SECRET_ACCESS_KEY", "b")],
        &[("WEB_IDENTITY_TOKEN_FILE", "a"), ("ROLE_ARN", "b")],
        &[("CONTAINER_CREDENTIALS_FULL_URI", local), ("CONTAINER_AUTHORIZATION_TOKEN_FILE", "b")],
    ];
    for set in sets {
        assert!(s3(&url, set).is_ok(), "{set:?}");
        for half in [&set[..1], &set[1..], &[set[0], (set[1].0, "")], &[("METADATA_ENDPOINT", "")]]
        {
            let error = s3(&url, half).err().map(|it| it.to_string());
            assert!(error.is_some_and(|it| it.starts_with("no credentials")), "{half:?}");
        }
    }
}

/// Bug 538.
#[tokio::test]
async fn a_folder_is_private_unless_it_has_been_given_to_a_group() {
    let top = tempfile::tempdir().unwrap();
    let mode = |name| fs::metadata(top.path().join(name)).unwrap().permissions().mode() & 0o047;
    let bucket = new_folder(&top.path().join("store"));
    assert_eq!(mode("store"), 0);
    for (folder, root_mode) in [("private", 0o755), ("shared", 0o2755)] {
        fs::set_permissions(top.path().join("store"), Permissions::from_mode(root_mode)).unwrap();
        bucket.put(&format!("{folder}/a/b"), "x".into()).await.unwrap();
    }
    assert_eq!(["store/private", "store/private/a", "store/private/a/b"].map(mode), [0; 3]);
    // The umask still applies.
    fs::write(top.path().join("plain"), "").unwrap();
    assert_eq!(["store/shared", "store/shared/a/b"].map(mode), [mode("plain") & 0o040; 2]);
}

/// Bug 543.
#[tokio::test]
async fn a_folder_with_another_stores_marker_is_not_written() {
    let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (url, marker) = (url_of(ours.path()), ours.path().join("tollgate-store"));
    let id = url.create_folder().unwrap();
    assert!(id.is_some() && url.create_folder().unwrap() == id);
    let target = StoreTarget { url: url.to_string(), public_key: None, id };
    let bucket = Bucket::attached(&target, Lane::Log).unwrap();
    bucket.put("a", "x".into()).await.unwrap();

    new_folder(theirs.path());
    fs::copy(theirs.path().join("tollgate-store"), &marker).unwrap();
    let error = bucket.put("b", "x".into()).await.unwrap_err().to_string();
    assert!(error.contains("mount the right volume") && !ours.path().join("b").exists(), "{error}");
    assert!(!url.is_mounted(target.id.as_deref()).unwrap());
}

/// Bug 544.
#[tokio::test]
async fn what_cannot_be_read_in_a_folder_is_not_taken_for_absent() {
    let top = tempfile::tempdir().unwrap();
    let (bucket, path) = (new_folder(&top.path().join("s")), top.path().join("s/log"));
    bucket.put("log/1/a", "x".into()).await.unwrap();
    symlink("2", path.join("2")).and_then(|()| symlink("away", path.join("3"))).unwrap();
    assert_eq!(bucket.list("log").await.unwrap(), ["1", "2", "3"]);
    assert!(bucket.list("log/2").await.is_err() && bucket.list("log/3").await.is_err());
    assert!(bucket.has("log/2/a").await.is_err() && bucket.get("log/2/a").await.is_err());
    assert!(
        bucket.list("log/4").await.unwrap().is_empty() && !bucket.has("log/4/a").await.unwrap()
    );
    fs::rename(top.path().join("s"), top.path().join("away")).unwrap();
    assert!(bucket.list("log").await.is_err() && bucket.has("log/1/a").await.is_err());
}

/// Bug 546. To open a pipe that nobody writes takes for ever, as it does on a mount that hangs.
#[tokio::test]
async fn a_folder_that_hangs_holds_up_no_other() {
    let [hung, sound] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (bucket, pipe) = (new_folder(hung.path()).with_patience(SECOND), hung.path().join("pipe"));
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    assert!(join_all((0..100).map(|_| bucket.get("pipe"))).await.iter().all(Result::is_err));
    let error = bucket.has("other").await.unwrap_err().to_string();
    assert!(error.ends_with("no answer in 1 s to any of 32 calls"), "{error}");
    new_folder(sound.path()).put("a", "x".into()).await.unwrap();

    let _writer = fs::File::options().write(true).open(pipe).unwrap();
    assert!(!bucket.with_patience(PATIENCE).has("other").await.unwrap());
}

/// Bug 545.
#[tokio::test(start_paused = true)]
async fn calls_that_share_a_slow_link_all_end_but_one_that_hangs_fails_soon() {
    let (store, object) = (Fake::new(0), Bytes::from(vec![0; 8 << 20]));
    let (bucket, names) = (open(&store.url), Vec::from_iter((0..40).map(|it| it.to_string())));
    for weather in [Weather::Slow(100_000), Weather::Buffered(100_000)] {
        store.state().weather = weather;
        let puts = names.iter().map(|it| bucket.put(it, object.clone()));
        join_all(puts).await.into_iter().for_each(Result::unwrap);
    }
    let gets = join_all(names.iter().map(|it| bucket.get(it))).await;
    assert!(gets.into_iter().all(|it| it.unwrap().is_some()));

    store.state().weather = Weather::Hung;
    let began = Instant::now();
    assert!(bucket.put("a", object).await.is_err() && began.elapsed() < PATIENCE + SECOND);
}

/// Answers one request after the other, and moves the bodies in pieces with a pause after each.
async fn trickle(listener: TcpListener, pieces: usize, piece: Vec<u8>) -> std::io::Result<()> {
    let mut peer = BufReader::new(listener.accept().await?.0);
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") && peer.read_line(&mut head).await? > 0 {}
        let (is_put, length) = (head.starts_with("PUT"), pieces * piece.len());
        let answer = |length| {
            let known = "ETag: \"0\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT";
            format!("HTTP/1.1 200 OK\r\n{known}\r\nContent-Length: {length}\r\n\r\n")
        };
        if is_put {
            assert!(head.contains(&format!("content-length: {length}\r\n")), "{head}");
        } else {
            peer.write_all(answer(length).as_bytes()).await?;
        }
        for _ in 0..pieces {
            match is_put {
                true => peer.read_exact(&mut piece.clone()).await.map(drop)?,
                false => peer.write_all(&piece).await?,
            }
            sleep(SECOND / 10).await;
        }
        if is_put {
            peer.write_all(answer(0).as_bytes()).await?;
        }
    }
}

/// Bug 545.
#[tokio::test]
async fn the_bytes_of_a_request_to_s3_and_of_its_answer_count_as_progress() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url: Url =
        format!("s3://b?endpoint=http://{}", listener.local_addr().unwrap()).parse().unwrap();
    let backend = s3(&url, &[("ACCESS_KEY_ID", "dummy"), ("SECRET_ACCESS_KEY", "dummy")]).unwrap();
    Worker::install((url.to_string(), Lane::Log), Arc::new(backend));
    tokio::spawn(trickle(listener, 25, vec![7; 256 << 10]));
    let bucket = open(&url).with_patience(SECOND);
    let (_, object) = bucket.get("a").await.unwrap().unwrap();
    bucket.put("a", object).await.unwrap();
}
