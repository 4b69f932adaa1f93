//! Sends one message until its receiver has accepted it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use reqwest::{Response, StatusCode, Url, header, redirect};

use crate::{Secrets, message::Message};

const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// The longest pause that a receiver can ask for.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3_600);
/// How long the body of an acceptance is worth waiting for. A new connection costs about as much.
const DRAIN_MAX: Duration = Duration::from_millis(100);

/// How the attempts at one message have ended.
pub(crate) enum Delivery {
    Taken,
    /// The receiver has answered 413 to a batch of several events.
    TooLarge,
}

/// The URL that events go to.
pub struct Receiver {
    http: reqwest::Client,
    url: Url,
    secrets: Secrets,
}

impl Receiver {
    /// `timeout` bounds each attempt. No error or log quotes the URL, which may hold a password.
    pub fn new(url: &str, secrets: Secrets, timeout: Duration) -> Result<Self> {
        let advice = "the receiver's URL must look like https://example.com/hook";
        let url = Url::parse(url).context(advice)?;
        ensure!(matches!(url.scheme(), "http" | "https"), advice);
        ensure!(!timeout.is_zero(), "the timeout must be above 0");
        let http = reqwest::Client::builder()
            .user_agent(concat!("tollgate/", env!("CARGO_PKG_VERSION")))
            // A redirect can turn a POST into a GET, whose 200 would pass for a delivery.
            .redirect(redirect::Policy::none())
            // A name's addresses share this time, so one that drops packets does not hide the next.
            .connect_timeout(timeout / 2)
            .timeout(timeout)
            .build()?;
        Ok(Self { http, url, secrets })
    }

    /// Returns once the receiver has answered 2xx, or wants a smaller batch. It fails only if the
    /// receiver wants no more.
    pub(crate) async fn deliver(&self, message: &Message) -> Result<Delivery> {
        let (id, mut backoff) = (&message.id, PAUSE_MIN);
        loop {
            let (cause, asked) = match self.attempt(message).await {
                Ok(answer) if answer.status().is_success() => break drain(answer).await,
                Ok(answer) if answer.status() == StatusCode::GONE => {
                    bail!("the receiver answered 410 Gone to {id}, and so wants no more events")
                }
                Ok(answer)
                    if answer.status() == StatusCode::PAYLOAD_TOO_LARGE
                        && message.event_count() > 1 =>
                {
                    return Ok(Delivery::TooLarge);
                }
                Ok(answer) => (format!("it answered {}", answer.status()), retry_after(&answer)),
                Err(error) => (format!("{:#}", anyhow::Error::new(error.without_url())), None),
            };
            let pause = backoff.mul_f64(rand::random_range(0.5..=1.0));
            let pause = pause.max(asked.unwrap_or_default().min(RETRY_AFTER_MAX));
            tracing::warn!("the receiver did not take {id}: {cause}; trying again in {pause:.1?}");
            tokio::time::sleep(pause).await;
            backoff = (2 * backoff).min(PAUSE_MAX);
        }
        if backoff > PAUSE_MIN {
            tracing::info!("the receiver has taken {id}");
        }
        Ok(Delivery::Taken)
    }

    async fn attempt(&self, Message { id, body, .. }: &Message) -> reqwest::Result<Response> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        self.http
            .post(self.url.clone())
            .header(header::CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", now)
            .header("webhook-signature", self.secrets.sign(id, now, body))
            .body(body.clone())
            .send()
            .await
    }
}

/// A connection can be used again only once its answer has been read.
async fn drain(mut answer: Response) {
    let read = async { while let Ok(Some(_)) = answer.chunk().await {} };
    _ = tokio::time::timeout(DRAIN_MAX, read).await;
}

fn retry_after(answer: &Response) -> Option<Duration> {
    let text = answer.headers().get(header::RETRY_AFTER)?.to_str().ok()?;
    let until_date =
        || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date)
}
