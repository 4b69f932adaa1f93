//! A bare connection, for saying what no client library would.

use std::{io, sync::Arc};

use rustls::{ClientConfig, pki_types::ServerName};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;
use tollgate_ledger::Versions;
use tollgate_wire::{
    Call, Cluster, Node, Refusal, Reply, Request, Response,
    frame::{self, ClientFrame, FRAME_BYTES_MAX, Hello, ServerFrame, StreamId, Welcome},
    tls,
};

use super::patiently;

/// The stream that [`Raw::client`] opens.
const STREAM: StreamId = 1;

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

pub struct Raw {
    stream: Box<dyn Stream>,
    input: Vec<u8>,
}

type Tls = Option<Arc<ClientConfig>>;

impl Raw {
    pub async fn to_replica(cluster: &Cluster, node: Node, tls: Tls) -> io::Result<Self> {
        Self::connect(cluster.address(node).unwrap(), tls, tls::replica_name(None)).await
    }

    pub async fn to_gateway(cluster: &Cluster, tls: Tls) -> io::Result<Self> {
        let (host, port) = (&cluster.machines[0].host, cluster.machines[0].gateway_port);
        Self::connect((host, port), tls, host.clone().try_into().unwrap()).await
    }

    /// A connection that `node` has welcomed as a client's, with a stream open to it.
    pub async fn client(cluster: &Cluster, node: Node, tls: Tls) -> Self {
        let mut raw = Self::to_replica(cluster, node, tls).await.unwrap();
        raw.greet(&Self::hello(cluster, node)).await.unwrap().unwrap();
        raw.write(&Self::frame(&<ClientFrame>::Open(STREAM, node))).await.unwrap();
        raw
    }

    async fn connect(to: (&str, u16), tls: Tls, name: ServerName<'static>) -> io::Result<Self> {
        let socket = TcpStream::connect(to).await?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn Stream> = match tls {
            Some(config) => Box::new(TlsConnector::from(config).connect(name, socket).await?),
            None => Box::new(socket),
        };
        Ok(Self { stream, input: Vec::new() })
    }

    /// What an honest client would say first.
    pub fn hello(cluster: &Cluster, to: Node) -> Hello {
        let cluster = Some(cluster.id.clone());
        Hello {
            versions: Versions::OURS,
            cluster,
            to: Some(to),
            from: None,
            epoch: 0,
            purpose: None,
        }
    }

    pub fn frame(message: &impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        frame::encode(message, &mut bytes);
        bytes
    }

    /// The frame of a call on the stream that [`Raw::client`] opens.
    pub fn call(call: Call) -> Vec<u8> {
        Self::frame(&ClientFrame::Call(STREAM, call))
    }

    pub async fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes).await?;
        self.stream.flush().await
    }

    /// The next frame, or none if the connection ends or gives something else.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Option<T> {
        loop {
            let mut rest = &self.input[..];
            if let Some(message) = frame::decode(&mut rest, FRAME_BYTES_MAX).ok()? {
                self.input = rest.to_vec();
                return Some(message);
            }
            self.fill().await?;
        }
    }

    /// The next response, or none if the stream or the connection ends.
    pub async fn response(&mut self) -> Option<Response> {
        match self.receive().await? {
            ServerFrame::Response(stream, response) => {
                assert_eq!(stream, STREAM);
                Some(response)
            }
            ServerFrame::Closed(_) => None,
        }
    }

    async fn fill(&mut self) -> Option<()> {
        let count = patiently(self.stream.read_buf(&mut self.input)).await.ok()?;
        (count > 0).then_some(())
    }

    pub async fn greet(&mut self, hello: &Hello) -> Option<Welcome> {
        self.write(&Self::frame(hello)).await.ok()?;
        self.receive().await
    }

    /// The first response to a request.
    pub async fn ask(&mut self, request: Request) -> Result<Reply, Refusal> {
        let number = rand::random();
        self.write(&Self::call(Call::Request(number, request))).await.unwrap();
        loop {
            let response = self.response().await.expect("it hung up");
            if response.request == number {
                return response.result;
            }
        }
    }

    /// Sends a request such as `GET /healthz`, and gives the status, if the answer is in HTTP.
    pub async fn http(&mut self, line: &str, headers: &[&str], body: &str) -> Option<u16> {
        let host =
            (!headers.iter().any(|each| each.starts_with("Host"))).then_some("Host: localhost");
        let headers: String =
            headers.iter().chain(&host).map(|each| format!("{each}\r\n")).collect();
        let length = body.len();
        let head =
            format!("{line} HTTP/1.1\r\n{headers}Connection: close\r\nContent-Length: {length}");
        self.write(format!("{head}\r\n\r\n{body}").as_bytes()).await.ok()?;
        while self.input.len() < "HTTP/1.1 200".len() {
            self.fill().await?;
        }
        str::from_utf8(&self.input.strip_prefix(b"HTTP/1.1 ")?[..3]).ok()?.parse().ok()
    }

    /// Waits for the other end to hang up, and gives all that it said.
    pub async fn last_words(mut self) -> String {
        patiently(async { while self.fill().await.is_some() {} }).await;
        String::from_utf8_lossy(&self.input).into()
    }
}
