//! For wrappers that limit how a socket is read, and leave its writes alone.

/// The `poll_` methods of `AsyncWrite`, each passed on to `$field`. `io`, `Pin`, `Context` and `Poll`
/// must be in scope.
/// `$meter` is told of each write that does not have to wait.
macro_rules! forward_writes {
    ($field:ident $(, $meter:ident)?) => {
        fn poll_write(
            mut self: Pin<&mut Self>,
            cx: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            let result = std::task::ready!(Pin::new(&mut self.$field).poll_write(cx, bytes));
            $(self.$meter.note_write();)?
            Poll::Ready(result)
        }

        fn poll_write_vectored(
            mut self: Pin<&mut Self>,
            cx: &mut Context<'_>,
            slices: &[io::IoSlice<'_>],
        ) -> Poll<io::Result<usize>> {
            let result = std::task::ready!(Pin::new(&mut self.$field).poll_write_vectored(cx, slices));
            $(self.$meter.note_write();)?
            Poll::Ready(result)
        }

        fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
            Pin::new(&mut self.$field).poll_flush(cx)
        }

        fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
            Pin::new(&mut self.$field).poll_shutdown(cx)
        }
    };
}

pub(crate) use forward_writes;
