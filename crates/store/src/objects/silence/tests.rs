//! The clock here moves only when a test's server moves it.

use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStoreExt, RetryConfig};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::advance;

use super::*;
use crate::objects::s3::settings;

const A_WHILE: Duration = Duration::from_millis(250);

struct Server {
    listener: TcpListener,
    /// A blocking task keeps the clock from jumping ahead, until this is dropped.
    _brake: std::sync::mpsc::Sender<()>,
}

impl Server {
    fn start() -> (Self, AmazonS3) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(1 << 18).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let builder = settings::with_fixed_settings(AmazonS3Builder::new(), "bucket")
            .with_access_key_id("test")
            .with_secret_access_key("test")
            .with_endpoint(format!("http://{}", socket.local_addr().unwrap()))
            .with_skip_signature(true)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let (_brake, released) = std::sync::mpsc::channel();
        tokio::task::spawn_blocking(move || released.recv());
        (Self { listener: socket.listen(1).unwrap(), _brake }, builder.build().unwrap())
    }

    /// Reads the head of a request.
    async fn accept(&self) -> BufReader<TcpStream> {
        let mut stream = BufReader::new(self.listener.accept().await.unwrap().0);
        stream.get_ref().set_nodelay(true).unwrap();
        while stream.read_line(&mut String::new()).await.unwrap() > "\r\n".len() {}
        stream
    }
}

/// Reads 1,000 bytes from a server that sends so many of them in four minutes, and then nothing.
async fn read_slowly(bytes: usize) -> object_store::Result<Bytes> {
    let (server, store) = Server::start();
    let serve = async {
        let mut stream = server.accept().await;
        let head = "HTTP/1.1 206 X\r\nContent-Range: bytes 0-999/1000\r\nContent-Length: 1000\r\n\r\n";
        stream.write_all(head.as_bytes()).await.unwrap();
        for _ in 0..bytes {
            advance(A_WHILE).await;
            stream.write_u8(7).await.unwrap();
        }
        for _ in 0..150 {
            advance(A_WHILE).await;
        }
    };
    let key = "key".into();
    tokio::select! { read = store.get_range(&key, 0..1000) => read, () = serve => panic!("it still waits") }
}

#[tokio::test(start_paused = true)]
async fn an_answer_may_take_minutes_unless_it_stops() {
    assert_eq!(read_slowly(1000).await.unwrap(), [7; 1000][..]);
    assert!(read_slowly(999).await.unwrap_err().to_string().contains("silent for 30s"));
}

#[tokio::test(start_paused = true)]
async fn an_upload_may_take_minutes() {
    const PIECES: usize = 1000;
    let (server, store) = Server::start();
    let serve = async {
        let mut stream = server.accept().await;
        for piece in 0..PIECES {
            // The last pieces are in the kernel's buffers, where nobody sees them move.
            if piece < PIECES / 2 {
                advance(A_WHILE).await;
            }
            stream.read_exact(&mut [0; PIECE_BYTES]).await.unwrap();
        }
        stream.write_all(b"HTTP/1.1 200 X\r\nETag: tag\r\nContent-Length: 0\r\n\r\n").await.unwrap();
    };
    let key = "key".into();
    tokio::join!(store.put(&key, vec![0; PIECES * PIECE_BYTES].into()), serve).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_gets_no_answer_is_given_up() {
    let (server, store) = Server::start();
    let serve = async {
        let mut stream = server.accept().await;
        stream.read_exact(&mut [0; 2 * PIECE_BYTES]).await.unwrap();
        advance(Duration::from_secs(30) + A_WHILE).await;
        stream
    };
    let key = "key".into();
    let (outcome, _stream) = tokio::join!(store.put(&key, vec![0; 2 * PIECE_BYTES].into()), serve);
    assert!(outcome.unwrap_err().to_string().contains("silent for 30s"));
}
