// Watches, through the relays in argument 0, the key that relay.c has saved.
using System;
using RingKV;

static class Program
{
    static void Main(string[] arguments)
    {
        using (Client client = Client.ConnectToRelaysAsync(arguments[0], timeoutMilliseconds: 60000).Result)
        using (View view = client.OpenView())
        {
            view.Watch("key").WaitAndDispose();
            Console.WriteLine("watched");
        }
    }
}
