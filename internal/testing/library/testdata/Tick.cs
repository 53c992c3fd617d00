// Polls a client in a rack until its write is saved.
using System;
using System.Text;
using System.Threading;
using RingKV;

static class Program
{
    static void Main(string[] arguments)
    {
        TimeSpan tick = TimeSpan.FromMilliseconds(10);
        using (Client client = Client.Connect(arguments[0], timeoutMilliseconds: 60000, rack: "a"))
        using (Writer writer = client.OpenWriter("managed"))
        {
            client.Poll(tick);
            using (Future put = writer.PutWithFuture("managed", Encoding.UTF8.GetBytes("from C#")))
            {
                for (; put.Status == Status.Pending; Thread.Sleep(tick)) client.Poll(tick);
                put.Wait();
            }
            Console.WriteLine("from C#");
        }
    }
}
